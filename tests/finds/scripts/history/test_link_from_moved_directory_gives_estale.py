"""`ln model/build/main bin/model` keeps giving ESTALE after another node has moved the directory `model`.

No fault is injected. --control gives the link another name than that of the directory.
--mkdir runs `mkdir current/model` instead, where `current` is a symlink to the moved directory.
"""
import os
import sys
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

ROUND_COUNT, ATTEMPT_COUNT = 5, 3


def run_round(local, remote):
    """Return the errors of the attempts that precede the first success."""
    (local / "staging/model/build").mkdir(parents=True)
    (local / "staging/model/build/main").write_text("data")
    (local / "bin").mkdir()
    (local / "current").symlink_to("model")
    os.rename(remote / "staging/model", remote / "model")
    link_path, errors = local / "bin" / ("other" if "--control" in sys.argv else "model"), []
    for _ in range(ATTEMPT_COUNT):
        try:
            if "--mkdir" in sys.argv:
                os.mkdir(local / "current" / link_path.name)
            else:
                os.link(local / "model/build/main", link_path)
            break
        except OSError as error:
            errors.append(error.strerror)
            time.sleep(0.5)
    return errors


def main():
    enter_private_namespaces()
    with NamespaceCluster(2, 2, uses_tmpfs=True) as cluster:
        local, remote = cluster.start_mount("c0"), cluster.start_mount("c1")
        results = [run_round(local / str(index), remote / str(index)) for index in range(ROUND_COUNT)]
    print(f"expected: each of {ROUND_COUNT} calls succeeds at once")
    print(f"got: {[len(errors) for errors in results]} failed attempts, with {set(sum(results, []))}")
    return int(any(results))


if __name__ == "__main__":
    sys.exit(main())

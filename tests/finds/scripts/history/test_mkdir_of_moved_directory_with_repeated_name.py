"""WRONG85 for a traceable caller: `mkdir model/model` gives ESTALE in place of EEXIST beside a rename.

Another node has moved a directory there. --control uses `model/other`, in which no name is repeated.
"""
import collections
import errno
import os
import sys
import threading

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

ROUND_COUNT = 100


def rename_unrelated_file(root, stop_event):
    for name in "xy":
        (root / name).mkdir()
    (root / "x/file").touch()
    while not stop_event.wait(0.002):
        os.rename(root / "x/file", root / "y/file")
        os.rename(root / "y/file", root / "x/file")


def main():
    enter_private_namespaces()
    error_counts, stop_event = collections.Counter(), threading.Event()
    with NamespaceCluster(2, 2, uses_tmpfs=True) as cluster:
        local, remote = cluster.start_mount("c0"), cluster.start_mount("c1")
        thread = threading.Thread(target=rename_unrelated_file, args=[local, stop_event], daemon=True)
        thread.start()
        for index in range(ROUND_COUNT):
            destination = f"{index}/model/" + ("other" if "--control" in sys.argv else "model")
            (local / f"{index}/model").mkdir(parents=True)
            (local / f"{index}/source").mkdir()
            os.rename(remote / f"{index}/source", remote / destination)
            try:
                os.mkdir(local / destination)
            except OSError as error:
                error_counts[errno.errorcode[error.errno]] += 1
        stop_event.set()
        thread.join(30)
    print(f"expected: EEXIST {ROUND_COUNT} times; got: {dict(error_counts)}")
    return int(error_counts["EEXIST"] != ROUND_COUNT)


if __name__ == "__main__":
    sys.exit(main())

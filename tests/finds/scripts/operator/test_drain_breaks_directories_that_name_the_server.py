"""After `disk drain --server`, writes fail with EINVAL in files whose layout names that server and one other.

--control drains a server that the layout does not name.
"""
import os
import sys

from cluster_support import MIB, create_cluster, import_fairfs

fairfs = import_fairfs()


def main():
    with create_cluster() as cluster:
        for _ in range(4):
            cluster.add_server([256])
        cluster.bootstrap()
        cluster.run("mkdir", "/narrow")
        cluster.run("layout", "set", "/narrow", "--servers", "0,1")
        errors = []
        with fairfs.Client(config_path=str(cluster.config_path), timeout_s=20) as client:
            with client.open("/narrow/open", "w") as open_file:
                open_file.write_at(0, os.urandom(100))
                drain = cluster.run(
                    "disk", "drain", "--server", 3 if "--control" in sys.argv else 0, check=False
                )
                print(f"drain exits with {drain.returncode}: {drain.stdout}{drain.stderr}")
                print(cluster.run("status", "--wait", 30).stdout)
                for name, file in (
                    ("an open file", open_file),
                    ("a new file", client.open("/narrow/new", "w")),
                ):
                    try:
                        file.write_at(0, os.urandom(4 * MIB))
                    except OSError as error:
                        errors.append(f"write to {name}: {error}")
        print("expected: the drain is refused, or no application request fails")
        print(f"got: {len(errors)} failed requests", *errors, sep="\n  ")
        return 1 if errors else 0


sys.exit(main())

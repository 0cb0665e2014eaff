"""After a drain, nearly every file in a directory that named the drained server leaks a replica group.

--control resets the directory's layout to all servers after the drain.
"""
import sys
import time

from cluster_support import create_cluster, import_fairfs

fairfs = import_fairfs()
DURATION_S = 40
MAX_GROUP_COUNT = 8 * 48  # GroupSelector's kLargeGroupCount for each disk.


def main():
    with create_cluster() as cluster:
        for _ in range(8):
            cluster.add_server([4096])
        cluster.bootstrap()
        cluster.run("mkdir", "/old")
        cluster.run("layout", "set", "/old", "--servers", "0,1")
        cluster.run("disk", "drain", "--server", 1)
        cluster.stop("storage", 1)
        if "--control" in sys.argv:
            cluster.run("layout", "set", "/old", "--servers", "all")
        file_count = 0
        deadline = time.monotonic() + DURATION_S
        with fairfs.Client(cluster.config_path, timeout_s=30) as client:
            while time.monotonic() < deadline:
                with client.open("/old/temporary", "w") as file:
                    file.write_at(0, b"x")
                client.unlink("/old/temporary")
                file_count += 1
        group_count = sum(cluster.get_status()["groups"].values())
        print(f"created and deleted {file_count} files of 1 byte in {DURATION_S} s")
        print(f"expected: group_count <= {MAX_GROUP_COUNT}; got: group_count={group_count}")
        return 0 if group_count <= MAX_GROUP_COUNT else 1


sys.exit(main())

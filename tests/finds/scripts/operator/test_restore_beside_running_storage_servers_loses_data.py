"""`metadata attach` empties replica groups if storage servers have kept running during the restore.

The steps of "Restore the metadata" are applied to the three metadata hosts. The storage servers are on other
hosts. --control also stops the storage servers before the restore.
"""
import shutil
import signal
import sys
import time

from cluster_support import MIB, create_cluster


def main():
    is_control = "--control" in sys.argv
    with create_cluster() as cluster:
        for _ in range(6):
            cluster.add_server([256])
        cluster.bootstrap()
        contents = cluster.put_files("data", 24, 4 * MIB)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        for kind in ("metadata", "etcd"):
            for index in range(3):
                cluster.stop(kind, index, signal.SIGKILL)
                shutil.rmtree(cluster.directory / f"{kind}-{index}")
        if is_control:
            cluster.stop_all()
        cluster.start_all("etcd", "--bootstrap")
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        if is_control:
            cluster.start_all("storage")
        print("attach exits with", cluster.run("metadata", "attach", check=False).returncode)
        print(cluster.run("status", "--wait", 30, check=False).stdout)
        time.sleep(2)
        print("fsck --quick:", cluster.run("fsck", "--quick", check=False).stdout)
        differences = cluster.compare_files(contents)
        print(
            f"expected: all {len(contents)} files of the backup read as they were written, or attach is"
            " refused"
        )
        print(f"got: {len(differences)} files differ", *differences[:4], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())

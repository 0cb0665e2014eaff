"""After a restore, acknowledged writes to files that had been deleted after the backup are lost.

The disks that held such a file keep its tombstone. As a secondary, such a disk acknowledges a write and
discards it, and at its next catch-up it makes the primary delete the only copy. --control does not delete the
files.
"""
import os
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs, wait_until

fairfs = import_fairfs()
FILE_COUNT = 24
SERVER_COUNT = 4


def list_lost_files(cluster, contents):
    outcomes = []
    with fairfs.Client(config_path=str(cluster.config_path), timeout_s=10) as client:
        for path, expected in contents.items():
            try:
                with client.open(path, "r") as file:
                    actual = file.read_at(0, len(expected) + 1)
                if actual != expected:
                    outcomes.append(f"{path}: {len(actual)} bytes, of which {actual.count(0)} are zeros")
            except OSError as error:
                outcomes.append(f"{path}: {error}")
    return outcomes


def main():
    paths = [f"/output-{index}" for index in range(FILE_COUNT)]
    with create_cluster() as cluster:
        for _ in range(SERVER_COUNT):
            cluster.add_server([256])
        cluster.bootstrap()
        cluster.put_files("kept", FILE_COUNT, 1000)
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            for path in paths:
                with client.open(path, "w") as file:
                    file.write_at(0, os.urandom(1000))
            cluster.run("metadata", "backup", cluster.directory / "backup")
            for path in [] if "--control" in sys.argv else paths:
                client.unlink(path)
        wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
        # Gives some groups a member without the tombstones. If the primary has one, the write fails with
        # ESTALE.
        cluster.run("disk", "drain", SERVER_COUNT - 1)

        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        cluster.start_all("storage")
        cluster.run("metadata", "attach")
        cluster.wait_until_healthy()

        contents, errors = {}, []
        with fairfs.Client(config_path=str(cluster.config_path), timeout_s=10) as client:
            for path in paths:  # The job runs again.
                data = os.urandom(MIB // 2)
                try:
                    with client.open(path, "w") as file:
                        file.write_at(0, data)
                    contents[path] = data
                except OSError as error:
                    errors.append(str(error))
        print(f"{len(contents)} writes were acknowledged, and {len(errors)} failed", *errors[:1], sep="\n  ")
        print("health:", cluster.get_status()["health"])
        print("fsck:", *cluster.run("fsck", "--quick", check=False).stdout.splitlines()[-2:], sep="\n  ")
        for index in range(len(cluster.servers)):  # "Restart servers"
            cluster.restart("storage", index)
            cluster.wait_until_healthy()
        time.sleep(1)
        print(
            "fsck after a rolling restart:",
            cluster.run("fsck", "--quick", check=False).stdout.splitlines()[-1],
        )
        losses = list_lost_files(cluster, contents)
        print(f"expected: all {len(contents)} acknowledged files read as they were written")
        print(f"got: {len(losses)} are lost", *losses[:4], sep="\n  ")
        return 1 if losses else 0


sys.exit(main())

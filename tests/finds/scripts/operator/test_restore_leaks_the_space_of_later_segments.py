"""After a restore, the segments that a file got after the backup stay on the disks, even after a truncation.

--control takes the backup after the file has grown.
"""
import json
import os
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB

fairfs = import_fairfs()
FILE_SIZE_MIB = 128
RECLAIM_TIMEOUT_S = int(os.environ.get("RECLAIM_TIMEOUT_S", "40"))


def get_stored_mib(cluster):
    return json.loads(cluster.run("fsck", "--json").stdout)["verified_bytes"] // MIB


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([4096])
        cluster.bootstrap()
        backup_path = cluster.directory / "backup"
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            client.open("/checkpoint", "w").close()
            cluster.run("metadata", "backup", backup_path)
            with client.open("/checkpoint", "w") as file:
                file.write_at(0, os.urandom(FILE_SIZE_MIB * MIB))
        if "--control" in sys.argv:
            cluster.run("metadata", "backup", backup_path)

        cluster.erase_metadata()
        cluster.run("metadata", "restore", backup_path)
        cluster.start_all("metadata")
        cluster.start_all("storage")
        cluster.run("metadata", "attach")
        cluster.wait_until_healthy()
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            client.open("/checkpoint", "w").close()
        deadline = time.monotonic() + RECLAIM_TIMEOUT_S
        while (stored_mib := get_stored_mib(cluster)) != 0 and time.monotonic() < deadline:
            time.sleep(10)
        print(cluster.run("ls", "-l", "/").stdout, cluster.run("df").stdout, sep="")
        print("expected: the disks store no data, because the only file is truncated to 0 bytes")
        print(f"got: they store {stored_mib} MiB")
        return 1 if stored_mib else 0


sys.exit(main())

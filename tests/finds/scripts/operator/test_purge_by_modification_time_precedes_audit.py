"""L17, O12: after a restore, `purge --unmodified-for` removes files that were written after the backup.

--control runs the purge once the leader's background audit has reached the files.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import create_cluster, import_fairfs
from restore_support import restore_backup

fairfs = import_fairfs()
OTHER_FILE_COUNT = 30000
PATHS = [f"/results/{index}" for index in range(10)]
OLD_TIME_NS = time.time_ns() - 40 * 86400 * 10**9


def write_file(client, path, mode, data):
    with client.open(path, mode) as file:
        file.write(data)


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([512])
        cluster.bootstrap()
        with fairfs.Client(config_path=str(cluster.config_path)) as client, ThreadPoolExecutor(128) as pool:
            list(pool.map(lambda index: write_file(client, f"/{index}", "w", b"x"), range(OTHER_FILE_COUNT)))
            client.make_directory("/results")
            for path in PATHS:
                write_file(client, path, "w", b"old results\n")
                client.set_attributes(path, modification_time_ns=OLD_TIME_NS)
            cluster.run("metadata", "backup", cluster.directory / "backup")
            for path in PATHS:
                write_file(client, path, "a", b"new results, acknowledged\n")
        restore_backup(cluster, cluster.directory / "backup")
        cluster.wait_until_healthy()
        cluster.run("fsck", "--quick")
        if "--control" in sys.argv:
            time.sleep(30)
        result = cluster.run("purge", "/results", "--unmodified-for", "30d")
        print(f"expected: purge keeps {len(PATHS)} files that were written within the last 2 minutes")
        print(f"got: {result.stderr.strip()}")
        return int(bool(result.stdout))


sys.exit(main())

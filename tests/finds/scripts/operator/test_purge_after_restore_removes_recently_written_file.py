"""A restore keeps a file's newer data but gives it the backup's times, so `purge --unused-for` removes it.

The age of 30 s stands for 30 days. --control omits the restore.
"""
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster

fairfs = import_fairfs()
AGE_S = 30


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([256])
        cluster.bootstrap()
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            with client.open("/results", "w") as file:
                file.write_at(0, b"old results")
            time.sleep(AGE_S)
            cluster.run("metadata", "backup", cluster.directory / "backup")
            write_time = time.monotonic()
            with client.open("/results", "w") as file:
                file.write_at(0, b"new results, acknowledged")

        if "--control" not in sys.argv:
            cluster.erase_metadata()
            cluster.run("metadata", "restore", cluster.directory / "backup")
            cluster.start_all("metadata")
            cluster.start_all("storage")
            cluster.run("metadata", "attach")
            cluster.wait_until_healthy()
        # A read would update the access time, so only the size shows that the new data was kept.
        print(cluster.run("ls", "-l", "/").stdout, end="")
        result = cluster.run("purge", "/", "--unused-for", f"{AGE_S}s")
        elapsed_s = time.monotonic() - write_time
        if elapsed_s >= AGE_S:
            raise TimeoutError(f"elapsed_s={elapsed_s:.0f} is not below AGE_S={AGE_S}")
        print(f"expected: purge --unused-for {AGE_S}s keeps a file that was written {elapsed_s:.0f} s ago")
        print(f"got: {result.stderr.strip()}")
        return 1 if result.stdout else 0


sys.exit(main())

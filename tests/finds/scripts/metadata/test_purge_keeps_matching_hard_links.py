"""`purge --unused-for` removes only one name of a hard-linked file, although all match and --dry-run lists
all.

--control uses separate files instead of hard links.
"""
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        client = fairfs.Client(timeout_s=30)
        client.make_directory("/scratch")
        for index in range(5):
            if index == 0 or IS_CONTROL:
                with client.open(f"/scratch/name{index}", "w") as file:
                    file.write_at(0, b"data")
            else:
                client.link("/scratch/name0", f"/scratch/name{index}")
        time.sleep(6)
        preview = cluster.run("purge", "/scratch", "--unused-for", "5s", "--dry-run").stderr.strip()
        totals = cluster.run("purge", "/scratch", "--unused-for", "5s").stderr.strip()
        names = list(client.list_directory("/scratch"))
        print("expected, as --dry-run says:", preview)
        print(f"got: {totals}; /scratch contains {names}")
    return 1 if names else 0


if __name__ == "__main__":
    sys.exit(main())

"""L19, F10: `job set system.scrub --limit RATE` changes the job's weight from 0.1 to 1.

--control omits `job set`.
"""
import json
import sys

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB
from harness.waiting import wait_until


def get_scrub_weight(cluster):
    jobs = json.loads(cluster.run("top", "--count", 1, "--json").stdout)["jobs"]
    return next((job["weight"] for job in jobs if job["name"] == "system.scrub"), None)


def main():
    with ConfiguredCluster(metadata_count=1) as cluster:
        for _ in range(2):
            cluster.add_server([128], model="{ bandwidth_mib_s = 8, seek_ms = 1, flush_ms = 1 }")
        cluster.bootstrap()
        put_files(cluster, "files", 50, MIB)
        if "--control" not in sys.argv:
            for name in ("scrub", "repair", "clean"):
                cluster.run("job", "set", f"system.{name}", "--limit", "500MiB/s")
            print(cluster.run("job", "list").stdout, end="")
        cluster.start_command("fsck", "fsck")
        weight = wait_until(lambda: get_scrub_weight(cluster), 20)
        print(f"expected: `top` shows weight 0.1 for system.scrub; got: {weight}")
        return int(abs(weight - 0.1) > 0.01)


sys.exit(main())

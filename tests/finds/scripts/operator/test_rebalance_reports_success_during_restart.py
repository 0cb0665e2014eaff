"""`rebalance` exits with 0 far above its tolerance if the added server restarts. --control omits that."""
import signal
import sys
import time

from cluster_support import MIB, create_cluster, wait_until

MODEL = "{ bandwidth_mib_s = 30, seek_ms = 1, flush_ms = 1 }"
with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([256], model=MODEL)
    cluster.bootstrap()
    cluster.put_files("files", 40, 4 * MIB)
    cluster.add_server([256], model=MODEL)
    cluster.write_config()
    cluster.start("storage", 3)
    cluster.wait_until_healthy()
    process = cluster.spawn("rebalance", "rebalance")
    if "--control" not in sys.argv:
        wait_until(lambda: cluster.get_status()["groups"]["moving"])
        cluster.stop("storage", 3, signal.SIGKILL)
        time.sleep(2)
        cluster.start("storage", 3)
    process.wait(100)
    cluster.wait_until_healthy()
    used_percents = [100 - 100 * disk["free_bytes"] // disk["capacity_bytes"]
                     for disk in cluster.get_status()["disks"]]
    move_count = cluster.run("rebalance").stdout.count("Moving")
    print("expected: exit status 1, or no remaining move")
    print(f"got: exit status {process.returncode}, {cluster.read_log('rebalance').splitlines()[-1]!r}, "
          f"{used_percents=}, and a second run makes {move_count} moves")
sys.exit(1 if process.returncode == 0 and move_count else 0)

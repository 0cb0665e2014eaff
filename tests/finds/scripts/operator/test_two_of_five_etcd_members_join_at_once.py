"""Two empty etcd members of five that start together never join. --control starts them in turn."""
import shutil
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster

ATTEMPT_COUNT = 12
with ConfiguredCluster(metadata_count=5) as cluster:
    for _ in range(2):
        cluster.add_server([128])
    cluster.bootstrap()
    for attempt in range(1, ATTEMPT_COUNT + 1):
        time.sleep(6)  # etcd accepts an addition once its members have been connected for 5 s.
        for index in (3, 4):
            cluster.stop(f"etcd-{index}", signal.SIGKILL)
            shutil.rmtree(cluster.directory / f"etcd-{index}")
        for index in (3, 4):
            cluster.start_daemon(f"etcd-{index}")
            time.sleep(3 if "--control" in sys.argv else 0)
        deadline = time.monotonic() + 60
        while (result := cluster.run("status", "--wait", 2, check=False)).returncode:
            if time.monotonic() > deadline:
                print(f"expected: healthy within 60 s\ngot at {attempt=}: {result.stdout}")
                sys.exit(1)
            for index in (3, 4):
                if (status := cluster.processes[f"etcd-{index}"].poll()) is not None:
                    print(f"member {index} exited with {status=}, and restarts as under systemd")
                    cluster.start_daemon(f"etcd-{index}")
    print(f"healthy after each of {ATTEMPT_COUNT} attempts")

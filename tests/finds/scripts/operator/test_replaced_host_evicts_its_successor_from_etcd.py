"""A dead host that was replaced at a new address boots again, and its etcd launcher removes the successor,
without end.

The old host has the cluster file from before its failure. Members that exit are restarted after 1 s, as by
systemd. --control leaves the old host off.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster

OBSERVATION_TIME_S = 25


def start_old_member(cluster):
    current_path, cluster.config_path = cluster.config_path, cluster.directory / "old.toml"
    cluster.start_command("old-etcd", "daemon", "etcd", "--index", 2)
    cluster.config_path = current_path


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        for kind in ("etcd", "metadata"):
            cluster.stop(f"{kind}-2", signal.SIGKILL)
            (cluster.directory / f"{kind}-2").rename(cluster.directory / f"old-{kind}")
        (cluster.directory / "old.toml").write_text(
            cluster.config_path.read_text().replace('"etcd-2"', '"old-etcd"')
        )
        cluster.etcd_hosts[2] = cluster.metadata_hosts[2] = f"{cluster.network}.4"
        cluster.write_config()
        cluster.start_daemon("etcd-2")
        cluster.start_daemon("metadata-2")
        for index in (0, 1):
            cluster.restart(f"metadata-{index}")
        cluster.wait_until_healthy()
        if "--control" not in sys.argv:
            start_old_member(cluster)
        eviction_count, deadline = 0, time.monotonic() + OBSERVATION_TIME_S
        while time.monotonic() < deadline:
            time.sleep(1)
            if cluster.processes["etcd-2"].poll() is not None:
                eviction_count += 1
                cluster.start_daemon("etcd-2")
            if "old-etcd" in cluster.processes and cluster.processes["old-etcd"].poll() is not None:
                start_old_member(cluster)
        print(cluster.run("status", check=False).stdout)
        print("expected: the member at the new address stays in the cluster")
        print(f"got: it exited {eviction_count} times in {OBSERVATION_TIME_S} s")
        return 1 if eviction_count else 0


sys.exit(main())

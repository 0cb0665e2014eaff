"""Metadata server 0 is reinstalled, and its munged has the key that Debian's package has generated.

The other two metadata servers have the site's key, and one of them is the leader.
Expected: a MUNGE user's command succeeds. With --control the reinstalled host has the site's key.
"""
import shutil
import sys

from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL

UID = 61001


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(server_count=3) as cluster:
        cluster.start_munged()
        cluster.bootstrap()
        cluster.kill("metadata-0")
        shutil.rmtree(cluster.directory / "metadata-0")
        cluster.run("mkdir", "/directory")  # Waits for another leader.
        cluster.start_munged("munge-new", key_name="munge" if IS_CONTROL else "munge-new")
        new_host_config_path = cluster.directory / "cluster-new.toml"  # Differs only in munge_socket.
        cluster.write_config(new_host_config_path, munge_name="munge-new")
        cluster.start_daemon("metadata-0", "--config", new_host_config_path)
        cluster.wait_until_healthy()

        results = [
            cluster.run("ls", "/", check=False, user=UID, group=UID, extra_groups=[]) for _ in range(10)
        ]
        failures = [result.stderr.strip() for result in results if result.returncode != 0]
        print(
            f"leader: {cluster.find_leader()}; status: {cluster.run('status').stdout.splitlines()[0]}"
        )
        print(f"`fairfs ls /` as uid {UID}: expected 0 failures of 10, got {len(failures)}: {set(failures)}")
        has_warning = "metadata server 0 could not verify" in cluster.run("status").stdout
        print(f"warning of `status`: expected {not IS_CONTROL}, got {has_warning}")
        return 1 if failures or has_warning == IS_CONTROL else 0


if __name__ == "__main__":
    sys.exit(main())

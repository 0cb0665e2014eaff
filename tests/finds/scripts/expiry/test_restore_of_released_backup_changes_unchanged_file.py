"""With a backup of release dcd51d5f, a restore gives an unchanged file a new modification time (WRONG620).

Trigger: the file has overwrites on top of a base, whose eviction records expire before the restore.
With --control, the restore precedes the expiry.
"""
import json
import shutil
import subprocess

from harness.build import SOURCE_DIRECTORY
from harness.local_cluster import LocalCluster
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison

from expiry_support import ExpiryCluster, SteppedClock

ARCHIVE = SOURCE_DIRECTORY / "tests/formats/released/cluster-dcd51d5f.tar.xz"
NAMES = ("migrated/overwritten", "migrated/truncated", "migrated/whole", "migrated/small")


class ReleasedCluster(LocalCluster):
    def _set_up(self):
        subprocess.run(["tar", "-xf", ARCHIVE, "-C", self.directory], check=True)
        self.run("key", "generate")
        self.control("up")


class ReleasedExpiryCluster(ExpiryCluster, SteppedClock, ReleasedCluster):
    def wait_until_settled(self, timeout_s=60):
        """Two metadata servers are down, so the cluster does not become healthy."""
        assert self.run("fsck", "--quick", timeout_s=timeout_s)

    def restore_backup(self, backup_path):
        self.control("down")
        for name in self.list_daemons("etcd", "metadata"):
            shutil.rmtree(self.directory / name)
        self.control("restart", "--etcd", "all")
        self.run("metadata", "restore", backup_path, "--index", 0)
        self.control("up")
        self.run("metadata", "attach")


def list_changed_files(cluster):
    tree = json.loads((cluster.directory / "tree.json").read_text())
    changes = {}
    with cluster.connect_client(timeout_s=60) as client:
        for name in NAMES:
            with client.open(f"/tree/{name}") as file:  # The open waits for the audit of a restored file.
                if (time_ns := file.stat().modification_time_ns) != tree[name]["modified"]:
                    changes[name] = f"{tree[name]['modified']} became {time_ns}"
    return changes


enter_private_namespaces()  # The archive fixes the addresses.
with ReleasedExpiryCluster() as cluster:
    assert not list_changed_files(cluster), "a modification time has changed before the restore"
    # An election after a clock step would restart the expiry's timer.
    leader = cluster.find_leader()
    cluster.kill(*(name for name in cluster.list_daemons("metadata") if name != leader))
    if not IS_CONTROL:
        cluster.expire_eviction_records()
    cluster.restore_backup(cluster.directory / "backup")
    changes = list_changed_files(cluster)
exit_with_comparison("no modification time changes", changes or "that", changes)

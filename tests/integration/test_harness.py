"""The faults of tests/harness take effect, and the example of docs/testing.md runs."""
import os
import re
import signal
import subprocess
import sys
import time

import pytest
from conftest import REPOSITORY, wait_until
from harness.cluster import Cluster
from harness.files import compare_files, put_files
from harness.local_cluster import LocalCluster


def list_up_servers(cluster):
    return [disk["server"] for disk in cluster.get_status().get("disks", []) if disk["is_up"]]


@pytest.mark.parametrize("has_child_daemons", [False, True])
def test_pause_kill_and_wipe(has_child_daemons):
    with LocalCluster(disk_size="128MiB", has_child_daemons=has_child_daemons) as cluster:
        cluster.start_all()
        contents = put_files(cluster, "files", 4, 100_000)
        with cluster.pause("storage-0"):
            wait_until(lambda: 0 not in list_up_servers(cluster))
        cluster.wait_until_settled()
        leader = cluster.find_leader()
        cluster.kill(leader)
        assert not cluster.is_running(leader)
        cluster.start_all()
        cluster.wipe("storage-1")
        cluster.start_daemon("storage-1")
        wait_until(lambda: any(disk["id"] == 3 for disk in cluster.get_status().get("disks", [])))
        assert compare_files(cluster, contents) == []
    assert not cluster.directory.exists()


def test_sigterm_unwinds_the_parent_and_kills_a_forked_child():
    with pytest.raises(SystemExit), Cluster() as cluster:
        for _ in range(20):
            if (child_pid := os.fork()) == 0:
                try:
                    time.sleep(60)
                finally:
                    os._exit(0)
            os.kill(child_pid, signal.SIGTERM)
            assert os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1]) == -signal.SIGTERM
        signal.raise_signal(signal.SIGTERM)
    assert not cluster.directory.exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="creates network namespaces")
def test_documented_example(tmp_path):
    (source,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/testing.md").read_text(), re.DOTALL)
    (tmp_path / "example.py").write_text(source)
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    subprocess.run([sys.executable, tmp_path / "example.py"], env=environment, check=True, timeout=300)

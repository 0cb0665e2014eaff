"""Each kind of process fault, once, under a recorded load whose history is checked."""
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY, run_fairfs

RUN_TIMEOUT_S = 900
FAULT_SETS = {
    "storage": ["storage_kill", "storage_pause", "storage_power_loss", "storage_wipe", "storage_old_image"],
    "metadata": ["leader_kill", "leader_pause", "leader_wipe", "leader_old_image"],
    "etcd": ["etcd_kill", "etcd_pause", "etcd_wipe", "etcd_old_image"],
    "cluster": ["cluster_kill", "cluster_power_loss"],
}


@pytest.mark.parametrize("fault_names", FAULT_SETS.values(), ids=FAULT_SETS.keys())
def test_history_is_correct_under_faults(tmp_path: Path, fault_names: list[str]) -> None:
    arguments = ["--dir", str(tmp_path), "--faults", ",".join(fault_names)]
    try:
        result = subprocess.run(
            [BINARY.with_name("fairfs_inject_faults"), *arguments, "--fault-count", str(len(fault_names))],
            capture_output=True,
            text=True,
            timeout=RUN_TIMEOUT_S,
        )
    finally:
        run_fairfs("cluster", "down", "--dir", tmp_path, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert ", 0 violations" in result.stdout
    assert all(name in result.stdout for name in fault_names)

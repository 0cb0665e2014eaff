"""The prolog and epilog, and job identity, under a private one-node Slurm."""
import ctypes
import json
import os
import subprocess

import pytest
from conftest import BINARY, REPOSITORY, wait_until
from mount_support import mount_cluster, run_shell

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="slurmd needs root")

CLONE_NEWNET = 0x40000000
CONFIG = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
SlurmdParameters=config_overrides
PrologSlurmctld={directory}/prolog
EpilogSlurmctld={directory}/epilog
NodeName=node NodeAddr=127.0.0.1 NodeHostname=localhost CPUs=2
PartitionName=main Nodes=node Default=YES
"""

# Runs as process 1 of a new pid namespace, so that no daemon or job step outlives it.
START_DAEMONS = """
mungekey --create --keyfile munge.key
munged --foreground --force --key-file munge.key --socket "$PWD/munge.socket" --pid-file munge.pid \\
  --seed-file munge.seed &
until [ -S munge.socket ]; do sleep 0.1; done
slurmctld -D &
slurmd -D -N node &
wait
"""


@pytest.fixture
def private_network(tmp_path):
    """Run the test's processes in a new network namespace, where Slurm's ports are free."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
        try:
            # Slurm resolves no address unless an interface has one other than 127.0.0.1.
            run_shell("ip link set lo up; ip address add 127.0.0.2/8 dev lo", tmp_path)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def mounted_cluster(private_network, start_cluster):
    cluster = start_cluster("--servers", 2)
    with mount_cluster(cluster, cluster.directory / "mount"):
        yield cluster


@pytest.fixture
def slurm_environment(mounted_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("slurm")
    (directory / "slurm.conf").write_text(CONFIG.format(directory=directory))
    for name in ("state", "spool"):
        (directory / name).mkdir()
    for name in ("prolog", "epilog"):
        (directory / name).write_text(
            f"""#!/bin/sh
export FAIRFS_CONFIG='{mounted_cluster.config_path}' PATH='{BINARY.parent}:/usr/bin:/bin'
export SLURM_CONF='{directory}/slurm.conf'
exec '{REPOSITORY}/packaging/slurm/{name}'
"""
        )
        (directory / name).chmod(0o755)
    environment = {"PATH": "/usr/sbin:/usr/bin:/bin", "SLURM_CONF": str(directory / "slurm.conf")}
    with (directory / "daemons.log").open("w") as log:
        command = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", START_DAEMONS]
        daemons = subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)
    try:
        wait_until(
            lambda: (directory / "slurmd.pid").exists()
            and run_shell("sinfo --noheader --format=%T || true", directory, env=environment) == "idle\n"
        )
        yield environment
    finally:
        daemons.kill()
        daemons.wait()


def test_job_is_registered_charged_and_removed(mounted_cluster, slurm_environment):
    def list_jobs():
        return {
            row.split()[0]: row.split()[1:] for row in mounted_cluster.run("job", "list").stdout.splitlines()
        }

    def list_active_jobs():
        jobs = json.loads(mounted_cluster.run("top", "--json", "--interval", 1).stdout)["jobs"]
        return [
            job["name"] for job in jobs if job["bytes_per_s"] > 0 and not job["name"].startswith("system")
        ]

    directory = mounted_cluster.directory / "mount"
    script = "until [ -e stop ]; do head -c 1M /dev/urandom > output; sleep 0.1; done"
    with subprocess.Popen(
        ["srun", "--account=climate", "--time=3", "sh", "-c", script],
        cwd=directory,
        env=slurm_environment | {"FAIRFS_JOB": "ignored"},
    ) as srun:
        try:
            wait_until(lambda: (directory / "output").exists())
            assert list_jobs()["slurm.1.test"] == ["1", "-", "-", "0", "climate"]
            wait_until(lambda: list_active_jobs() == ["slurm.1.test"])
            (directory / "stop").touch()
            assert srun.wait(60) == 0
        finally:
            srun.kill()
    # A job that was recently active stays listed, with the default settings.
    wait_until(lambda: list_jobs().get("slurm.1.test", ["-", "-"])[-2:] == ["-", "-"])


def test_node_counts_compete_only_within_an_account(cluster, tmp_path):
    (tmp_path / "slurm.conf").write_text(CONFIG.format(directory=tmp_path))
    jobs = [
        ("n[1-500]", 1000, {"SLURM_JOB_ACCOUNT": "climate"}),
        ("n[501-516]", 1001, {"SLURM_JOB_ACCOUNT": "(null)"}),
        ("n[517-520]", 1002, {}),
    ]
    for job_id, (node_list, uid, account_variables) in enumerate(jobs, start=1):
        environment = {
            "PATH": f"{BINARY.parent}:/usr/bin:/bin",
            "FAIRFS_CONFIG": str(cluster.config_path),
            "SLURM_CONF": str(tmp_path / "slurm.conf"),
            "SLURM_CLUSTER_NAME": "test",
            "SLURM_JOB_ID": str(job_id),
            "SLURM_JOB_NODELIST": node_list,
            "SLURM_JOB_UID": str(uid),
        }
        subprocess.run(REPOSITORY / "packaging/slurm/prolog", env=environment | account_variables, check=True)
    rows = [row.split() for row in cluster.run("job", "list").stdout.splitlines() if row.startswith("slurm.")]
    assert [(row[0], row[1], row[-1]) for row in rows] == [
        ("slurm.1.test", "500", "climate"),
        ("slurm.2.test", "16", "user.1001"),
        ("slurm.3.test", "4", "user.1002"),
    ]

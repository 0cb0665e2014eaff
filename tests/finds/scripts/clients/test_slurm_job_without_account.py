"""The prolog registers a Slurm job that has no account in the account "(null)", whose jobs all share a weight
of 1.

With --control, the job has the account "climate". Must run as root. Slurm runs in new network and pid
namespaces.
"""
import os
import subprocess
import sys

from harness.build import BUILD_DIRECTORY, SOURCE_DIRECTORY
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

SLURM_CONFIG = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}
SlurmdSpoolDir={directory}
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
SlurmdParameters=config_overrides
PrologSlurmctld={directory}/prolog
NodeName=node NodeAddr=127.0.0.1 NodeHostname=localhost CPUs=2
PartitionName=main Nodes=node Default=YES
"""
# Runs as process 1, so the daemons end with it.
RUN_JOB = """
mungekey --create --keyfile munge.key
munged --foreground --force --key-file munge.key --socket "$PWD/munge.socket" \\
  --pid-file munge.pid --seed-file munge.seed &
until [ -S munge.socket ]; do sleep 0.1; done
slurmctld -D &
slurmd -D -N node &
until [ "$(sinfo --noheader --format=%T)" = idle ]; do sleep 0.5; done
srun "$@" fairfs job list > jobs
"""

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
subprocess.run("ip link set lo up && ip address add 127.0.0.2/8 dev lo", shell=True, check=True)
with LocalCluster(disk_size="512MiB") as cluster:
    directory = cluster.directory / "slurm"
    directory.mkdir()
    (directory / "slurm.conf").write_text(SLURM_CONFIG.format(directory=directory))
    environment = {
        "PATH": f"{BUILD_DIRECTORY}/bin:/usr/sbin:/usr/bin:/bin",
        "SLURM_CONF": str(directory / "slurm.conf"),
        "FAIRFS_CONFIG": os.environ["FAIRFS_CONFIG"],
    }
    assignments = " ".join(f"{name}='{value}'" for name, value in environment.items())
    (directory / "prolog").write_text(
        f"#!/bin/sh\nexec env {assignments} '{SOURCE_DIRECTORY}/packaging/slurm/prolog'\n"
    )
    (directory / "prolog").chmod(0o755)
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", RUN_JOB, "sh"]
    options = ["--account=climate"] if IS_CONTROL else []
    subprocess.run(
        command + options, cwd=directory, env=environment, check=True, capture_output=True, timeout=90
    )
    row = next(
        line.split()
        for line in (directory / "jobs").read_text().splitlines()
        if line.startswith("slurm.1.test")
    )
sys.exit(report_difference("account of slurm.1.test", "climate" if IS_CONTROL else "user.0", row[-1]))

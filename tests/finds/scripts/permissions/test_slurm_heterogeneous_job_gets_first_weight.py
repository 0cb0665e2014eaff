"""All 4 nodes of a heterogeneous job (1 + 3 nodes) are charged to its first component, which has weight 1.

Slurm runs without cgroups, in new network and pid namespaces. With --control the job is a plain one.
"""
import os
import subprocess
import sys

from harness.build import BUILD_DIRECTORY, SOURCE_DIRECTORY
from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

SLURM_CONFIG = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=root
AuthInfo=socket={directory}/../munge.socket
StateSaveLocation={directory}
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
SlurmdParameters=config_overrides
SchedulerParameters=bf_interval=1,sched_interval=1
PrologSlurmctld={directory}/prolog
NodeName=n[1-4] NodeAddr=127.0.0.1 NodeHostname=localhost Port=[17001-17004] CPUs=2
PartitionName=main Nodes=n[1-4] Default=YES
"""
# Runs as process 1, so the daemons end with it.
RUN_JOB = """
slurmctld -D &
for node in n1 n2 n3 n4; do mkdir spool-$node; slurmd -D -N $node & done
until [ "$(sinfo --noheader --format=%T)" = idle ]; do sleep 0.5; done
srun "$@" > job_ids
fairfs job list > jobs
"""
TASK = ["printenv", "SLURM_JOB_ID"]

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
subprocess.run("ip link set lo up && ip address add 127.0.0.2/8 dev lo", shell=True, check=True)
with SharedCluster() as cluster:
    directory = cluster.directory / "slurm"
    directory.mkdir()
    (directory / "slurm.conf").write_text(SLURM_CONFIG.format(directory=directory))
    environment = {
        "PATH": f"{BUILD_DIRECTORY}/bin:/usr/sbin:/usr/bin:/bin",
        "SLURM_CONF": str(directory / "slurm.conf"),
        "FAIRFS_CONFIG": os.environ["FAIRFS_CONFIG"],
    }
    assignments = " ".join(f"{name}='{value}'" for name, value in environment.items())
    prolog = SOURCE_DIRECTORY / "packaging/slurm/prolog"
    (directory / "prolog").write_text(f"#!/bin/sh\nexec env {assignments} '{prolog}'\n")
    (directory / "prolog").chmod(0o755)
    options = ["-N4", *TASK] if IS_CONTROL else ["-N1", *TASK, ":", "-N3", *TASK]
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", RUN_JOB, "sh", *options]
    subprocess.run(command, cwd=directory, env=environment, check=True, capture_output=True, timeout=90)
    weights = dict(line.split()[:2] for line in (directory / "jobs").read_text().splitlines())
    names = [f"slurm.{job_id}.test" for job_id in (directory / "job_ids").read_text().split()]
weight = sum(int(weights[name]) for name in set(names))
print(f"the tasks' jobs are {names}: expected a total weight of 4, got {weight}")
sys.exit(report_verdict(weight != 4))

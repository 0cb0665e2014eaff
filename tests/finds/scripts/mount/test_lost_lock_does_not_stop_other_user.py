"""After the loss of its lock, `flock FILE sudo COMMAND` overwrites the next holder's data (LOSS81).

A shell's `flock 9` does the same, also through a descriptor from before a remount. A process of a third user
that descends from no holder must still succeed. With --other-node the commands write through another mount,
as under `flock FILE ssh HOST COMMAND`. With --control no lock is lost.
"""
import contextlib
import os
import signal
import subprocess
import sys
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

FIRST_UID = 61000
WRITER = "setpriv --reuid {uid} --regid {uid} --clear-groups sh -c '{script}'"
LATE_OPEN = "echo ready; read line; echo first > {name}"
EARLY_OPEN = "exec 3<> {name}; echo ready; read line; echo first >&3"
CASES = {
    "command": ("exec flock {lock} ", LATE_OPEN),
    "shell": ("exec 9> {lock}; flock 9; 9>&- ", LATE_OPEN),
    "descriptor": ("exec flock {lock} ", EARLY_OPEN),
    "unrelated": ("exec ", LATE_OPEN),
}

with LocalCluster() as cluster, contextlib.ExitStack() as stack:
    paused, other = cluster.start_mount("a"), cluster.start_mount("b")
    processes = {}
    for uid, (name, (prefix, script)) in enumerate(CASES.items(), FIRST_UID):
        (other / name).touch()
        (other / name).chmod(0o666)
        command = prefix.format(lock=paused / f"{name}.lock")
        command += WRITER.format(uid=uid, script=script.format(name=name)) + "; exit $?"
        processes[name] = stack.enter_context(subprocess.Popen(
            ["bash", "-c", command], cwd=other if "--other-node" in sys.argv else paused, stdin=PIPE,
            stdout=PIPE))
        assert processes[name].stdout.readline() == b"ready\n"
    cluster.run("remount", paused)
    if not IS_CONTROL:
        os.kill(cluster.get_pid("a"), signal.SIGSTOP)
        try:
            for name in CASES:
                subprocess.run(["flock", f"{name}.lock", "sh", "-c", f"echo later > {name}"], cwd=other,
                               check=True, timeout=120)
        finally:
            os.kill(cluster.get_pid("a"), signal.SIGCONT)
    for process in processes.values():
        process.communicate(timeout=120)
    contents = {name: (other / name).read_text().strip() for name in CASES}
expected = {name: "first" if IS_CONTROL or name == "unrelated" else "later" for name in CASES}
exit_with_comparison(expected, contents, contents != expected)

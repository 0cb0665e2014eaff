"""Another user's descendant overwrites the next holder's data through a descriptor from before the lock.

With --control the ancestor locks once, before the open.
"""
import contextlib
import os
import signal
import subprocess
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

SCRIPT = """exec 9> {name}.lock; {before}
coproc setpriv --reuid {uid} --regid {uid} --clear-groups \
  sh -c 'exec 3<> {name}; echo; read line; echo first >&3; echo' 9>&-
read line <&${{COPROC[0]}}; {after}
echo ready; read line; echo >&${{COPROC[1]}}; wait"""
CASES = {"late_lock": (":", "flock 9"), "second_lock": ("flock 9", "flock -u 9; flock 9"),
         "upgrade": ("flock -s 9", "flock -x 9")}

with LocalCluster() as cluster, contextlib.ExitStack() as stack:
    paused, other = cluster.start_mount("a"), cluster.start_mount("b")
    processes = []
    for uid, (name, steps) in enumerate(CASES.items(), 61000):
        (other / name).touch()
        (other / name).chmod(0o666)
        before, after = ("flock 9", ":") if IS_CONTROL else steps
        command = ["bash", "-c", SCRIPT.format(uid=uid, name=name, before=before, after=after)]
        processes.append(stack.enter_context(subprocess.Popen(command, cwd=paused, stdin=PIPE, stdout=PIPE)))
        assert processes[-1].stdout.readline() == b"ready\n"
    os.kill(cluster.get_pid("a"), signal.SIGSTOP)
    try:
        for name in CASES:
            command = ["flock", f"{name}.lock", "sh", "-c", f"echo later > {name}"]
            subprocess.run(command, cwd=other, check=True, timeout=120)
    finally:
        os.kill(cluster.get_pid("a"), signal.SIGCONT)
    for process in processes:
        process.communicate(timeout=120)
    contents = {name: (other / name).read_text().strip() for name in CASES}
expected = dict.fromkeys(CASES, "later")
exit_with_comparison(expected, contents, contents != expected)

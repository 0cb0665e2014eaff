"""A process takes a lock as root, changes its uid, and overwrites the next holder's data after its loss.

With --control the process keeps its uid. With --effective-uid the daemon keeps root as its real uid.
"""
import contextlib
import os
import signal
import subprocess
import sys
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

DROP = "" if IS_CONTROL else "setpriv --reuid {uid} --regid {uid} --clear-groups "
WRITER = DROP + "sh -c 'echo ready; read line; echo first > {name}'"
DAEMON = """import fcntl, os, sys
fcntl.lockf(os.open("daemon.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
(os.seteuid if "--effective-uid" in sys.argv else os.setuid)(int(sys.argv[1]))
descriptor = os.open("daemon", os.O_WRONLY)
print("ready", flush=True)
sys.stdin.read()
os.write(descriptor, b"first")"""
COMMANDS = {
    "subshell": "(flock 9; " + WRITER + ") 9> {name}.lock",
    "no_fork": "flock --no-fork {name}.lock " + WRITER,
    "forked": "flock {name}.lock " + WRITER,
    "daemon": None,
}

with LocalCluster() as cluster, contextlib.ExitStack() as stack:
    paused, other = cluster.start_mount("a"), cluster.start_mount("b")
    processes = {}
    for uid, (name, command) in enumerate(COMMANDS.items(), 61000):
        (other / name).touch()
        (other / name).chmod(0o666)
        arguments = (["bash", "-c", command.format(uid=uid, name=name)] if command
                     else [sys.executable, "-c", DAEMON, str(0 if IS_CONTROL else uid), *sys.argv[1:]])
        processes[name] = subprocess.Popen(arguments, cwd=paused, stdin=PIPE, stdout=PIPE)
        stack.enter_context(processes[name])
        assert processes[name].stdout.readline() == b"ready\n"
    os.kill(cluster.get_pid("a"), signal.SIGSTOP)
    try:
        for name in COMMANDS:
            source = f"""import fcntl
lock = open("{name}.lock", "r+")
fcntl.lockf(lock, fcntl.LOCK_EX)
fcntl.flock(lock, fcntl.LOCK_EX)
with open("{name}", "w") as file: file.write("later")"""
            subprocess.run([sys.executable, "-c", source], cwd=other, check=True, timeout=120)
    finally:
        os.kill(cluster.get_pid("a"), signal.SIGCONT)
    for process in processes.values():
        process.communicate(timeout=120)
    contents = {name: (other / name).read_text().strip() for name in COMMANDS}
expected = dict.fromkeys(COMMANDS, "later")
exit_with_comparison(expected, contents, contents != expected)

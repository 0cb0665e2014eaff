"""C9, B9: F_SETLK and F_GETLK block until another mount has flushed a limited job's write-behind data.

No fault is injected. One process on c0 holds byte 0 throughout. Another descriptor on c0, which has a flock
lock and buffered data, belongs to a process that is killed. c1 then tests byte 0. --control omits the flock
call.
"""
import fcntl
import os
import subprocess
import sys
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

WRITER = """
import fcntl, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
if sys.argv[2] == "True":
    fcntl.flock(descriptor, fcntl.LOCK_SH)
for _ in range(32):
    os.write(descriptor, bytes(1 << 20))
os.kill(os.getpid(), signal.SIGKILL)
"""
HOLDER = """
import fcntl, os, sys, time
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX, 1)
print(flush=True)
time.sleep(300)
"""

enter_private_namespaces()
with TmpfsCluster(3, 2, "128MiB") as cluster:
    first_path, second_path = cluster.add_mount("c0") / "file", cluster.add_mount("c1") / "file"
    print(cluster.run_command("job", "set", "limited", "--limit", "1MiB/s"))
    holder = subprocess.Popen([sys.executable, "-c", HOLDER, first_path], stdout=subprocess.PIPE)
    holder.stdout.readline()
    subprocess.run(
        [sys.executable, "-c", WRITER, first_path, str("--control" not in sys.argv)],
        env=os.environ | {"FAIRFS_JOB": "limited", "FAIRFS_WRITE_BEHIND": "64MiB"},
        timeout=60,
    )
    contender = os.open(second_path, os.O_RDONLY)
    start_time = time.monotonic()
    try:
        outcome = fcntl.lockf(contender, fcntl.LOCK_SH | fcntl.LOCK_NB, 1)
    except OSError as error:
        outcome = error
    duration_s = time.monotonic() - start_time
    print(f"expected: EAGAIN within 2.64 s; got: {outcome} after {duration_s:.2f} s")
    os.close(contender)
    holder.kill()
sys.exit(duration_s > 5)

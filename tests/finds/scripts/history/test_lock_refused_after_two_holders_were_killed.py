"""C9: LOCK_NB gives EAGAIN after both shared holders were killed and reaped. --control omits the first
holder's lock.
"""
import fcntl
import os
import subprocess
import sys
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

IS_CONTROL = "--control" in sys.argv
enter_private_namespaces()
WRITER = """
import fcntl, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
if sys.argv[2] == "True":
    fcntl.flock(descriptor, fcntl.LOCK_SH)
print(flush=True)
offset = int(input())
for index in range(4):
    os.pwrite(descriptor, bytes(1 << 20), (offset + index) << 20)
os.kill(os.getpid(), signal.SIGKILL)
"""
with TmpfsCluster(3, 2, "128MiB") as cluster:
    first_path, second_path = cluster.add_mount("c0") / "file", cluster.add_mount("c1") / "file"
    cluster.run_command("job", "set", "limited", "--limit", "1MiB/s")
    first_path.write_bytes(b"data")
    contender = os.open(second_path, os.O_RDONLY)
    refusal_count = 0
    for attempt in range(3):
        writers = []
        for has_lock in (not IS_CONTROL, True, False):
            writers.append(
                subprocess.Popen(
                    [sys.executable, "-c", WRITER, first_path, str(has_lock)],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    env=os.environ | {"FAIRFS_JOB": "limited", "FAIRFS_WRITE_BEHIND": "64MiB"},
                )
            )
            writers[-1].stdout.readline()
        for index, writer in enumerate(writers):
            time.sleep(1.5 if index == 2 else 0)
            writer.communicate(b"%d\n" % (4 * index))
        start_time, outcome = time.monotonic(), "success"
        try:
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            refusal_count, outcome = refusal_count + 1, "EAGAIN"
        print(f"expected success; got {outcome} after {time.monotonic() - start_time:.2f} s")
        fcntl.flock(contender, fcntl.LOCK_EX)
        fcntl.flock(contender, fcntl.LOCK_UN)
    os.close(contender)
sys.exit(refusal_count != 0)

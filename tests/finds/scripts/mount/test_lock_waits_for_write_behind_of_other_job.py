"""An uncontended flock(LOCK_NB) of an unrelated file waits for another job's write-behind data.

Both jobs belong to one user. The writing job has a limit of 2 MiB/s. --control turns write-behind off.
"""
import fcntl
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison
from user_process import UserProcess

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(170)
with NamespaceCluster(client_count=1, uses_tmpfs=True) as cluster:
    mount = cluster.start_mount("c0")
    (mount / "input").write_bytes(b"input")
    cluster.run("job", "set", "checkpoint", "--limit", "2MiB/s")
    os.environ.update(FAIRFS_JOB="checkpoint", FAIRFS_WRITE_BEHIND="0" if IS_CONTROL else "64MiB")
    writer = UserProcess(0)
    writer.run_statement(f"fd = os.open('{mount / 'checkpoint'}', os.O_WRONLY | os.O_CREAT)")
    os.environ.update(FAIRFS_JOB="analysis", FAIRFS_WRITE_BEHIND="0")
    reader = UserProcess(0)
    writer.start_statement(f"for _ in range(48): os.write(fd, b'x' * {MIB})")
    time.sleep(2)
    start_time = time.monotonic()
    reader.run_statement(f"fcntl.flock(os.open('{mount / 'input'}', 0), {fcntl.LOCK_SH | fcntl.LOCK_NB})")
    wait_time_s = time.monotonic() - start_time
    writer.process.kill()
    reader.process.kill()
exit_with_comparison("flock takes under 2 s", f"{wait_time_s:.2f} s", wait_time_s > 2)

"""An `fcntl` lock must end when its holder exits.

A parent opens a file and forks a worker, which locks the file, writes one byte and exits. The metadata
servers are paused for 2 s around the exit, about as long as a failover takes. The parent keeps its
descriptor, as the parent of a worker pool does. With --control no server is paused.
"""
import fcntl
import os
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes

TIMEOUT = 30  # Longer than the session timeout of 20 s.


def try_lock(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


with Cluster() as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    inherited = os.open(first_mount / "file", os.O_RDWR | os.O_CREAT)
    worker_pid = os.fork()
    if worker_pid == 0:
        fcntl.lockf(inherited, fcntl.LOCK_EX)
        os.write(inherited, b"x")
        time.sleep(2)
        os._exit(0)
    time.sleep(1.7)
    with pause_processes([] if IS_CONTROL else cluster.list_daemon_pids("metadata")):
        time.sleep(2)
    assert os.waitpid(worker_pid, 0)[1] == 0
    contender = os.open(second_mount / "file", os.O_RDWR)
    start_time = time.monotonic()
    while not (is_free := try_lock(contender)) and time.monotonic() - start_time < TIMEOUT:
        time.sleep(1)
    print(
        f"expected the lock to be free after its holder has exited; got free={is_free} "
        f"after {time.monotonic() - start_time:.0f} s"
    )
    os.close(inherited)
    os.close(contender)
exit_with_verdict(not is_free)

"""A lock call that fails with EINTR must not take the lock.

The metadata servers are paused for 0.5 s. A process calls flock(LOCK_EX) with a SIGALRM timeout of 0.3 s, and
gets EINTR. It keeps its descriptor open. Another mount then tries the lock, which no process has obtained.
With --control the timeout interrupts a wait for a conflicting holder, and no server is paused.
"""
import fcntl
import os
import signal
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes


def raise_timeout(*_):
    raise TimeoutError


with Cluster() as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    interrupted = os.open(first_mount / "lock", os.O_RDWR | os.O_CREAT)
    contender = os.open(second_mount / "lock", os.O_RDWR)
    signal.signal(signal.SIGALRM, raise_timeout)
    if IS_CONTROL:
        fcntl.flock(contender, fcntl.LOCK_EX)
    with pause_processes([] if IS_CONTROL else cluster.list_daemon_pids("metadata")):
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        try:
            fcntl.flock(interrupted, fcntl.LOCK_EX)
            raise AssertionError("flock returned before the timeout")
        except TimeoutError:
            time.sleep(0.2)
    fcntl.flock(contender, fcntl.LOCK_UN)
    time.sleep(5)
    try:
        fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        is_free = True
    except BlockingIOError:
        is_free = False
    print(f"expected the lock to be free 5 s after the interrupted call, got free={is_free}")
    os.close(interrupted)
    os.close(contender)
exit_with_verdict(not is_free)

"""Flock() and F_SETLKW fail with EINTR during a 0.6 s pause of the leader, and the lock is taken anyway.

A timer signal after 0.2 s is the usual way to give a lock call a timeout. With --control the call is
interrupted while it waits for another holder, and the leader is not paused.
"""
import ctypes
import errno
import fcntl
import os
import signal
import struct
import sys
import time

from namespace_cluster import Cluster, enter_private_namespaces

libc = ctypes.CDLL(None, use_errno=True)


def call_lock(kind, descriptor, wait=False, is_unlock=False):
    """Return the errno name, or "success". Python's fcntl module would repeat the call after EINTR."""
    if kind == "flock":
        result = libc.flock(
            descriptor, fcntl.LOCK_UN if is_unlock else fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB)
        )
    else:
        request = struct.pack("hhqqi4x", fcntl.F_UNLCK if is_unlock else fcntl.F_WRLCK, 0, 0, 0, 0)
        result = libc.fcntl(descriptor, fcntl.F_SETLKW if wait else fcntl.F_SETLK, request)
    return "success" if result == 0 else errno.errorcode[ctypes.get_errno()]


def main():
    enter_private_namespaces()
    signal.signal(signal.SIGALRM, lambda *_: None)
    is_control, failure_count = "--control" in sys.argv, 0
    with Cluster(storage_count=2, client_count=2) as cluster:
        first_mount, second_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
        for kind in ("flock", "fcntl"):
            first_descriptor = os.open(first_mount / kind, os.O_RDWR | os.O_CREAT)
            second_descriptor = os.open(second_mount / kind, os.O_RDWR)
            leader = cluster.find_leader()
            if is_control:
                call_lock(kind, second_descriptor)
            else:
                cluster.signal_process(leader, signal.SIGSTOP)
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            first_result = call_lock(kind, first_descriptor, wait=True)
            time.sleep(0.4)
            cluster.signal_process(leader, signal.SIGCONT)
            call_lock(kind, second_descriptor, is_unlock=True)
            time.sleep(25 if kind == "flock" and not is_control else 2)
            second_result = call_lock(kind, second_descriptor)
            print(f"{kind} on c0: {first_result}; later on c1: expected success, got {second_result}")
            failure_count += first_result == "EINTR" and second_result != "success"
            os.close(first_descriptor)
            os.close(second_descriptor)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())

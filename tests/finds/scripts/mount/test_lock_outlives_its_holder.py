"""An `fcntl` lock must end when its holder exits.

A process waits in F_SETLKW in one thread, while another thread reads the same file through a second
descriptor and closes that. The first thread then gets the lock, and the process exits. With --control there
is no second descriptor.
"""
import fcntl
import os
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

WAITER = f"""
import fcntl, os, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
thread = threading.Thread(target=fcntl.lockf, args=(descriptor, fcntl.LOCK_EX))
thread.start()
time.sleep(0.3)
if not {IS_CONTROL}:
    with open(sys.argv[1]) as second_file:
        second_file.read()
print("waiting", flush=True)
thread.join()
"""
TIMEOUT = 30  # Longer than the session timeout of 20 s.


def try_lock(path):
    descriptor = os.open(path, os.O_RDWR)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(descriptor)


with Cluster() as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    first_holder = os.open(second_mount / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(first_holder, fcntl.LOCK_EX)
    waiter = subprocess.Popen([sys.executable, "-c", WAITER, first_mount / "lock"], stdout=subprocess.PIPE)
    waiter.stdout.readline()
    os.close(first_holder)
    assert waiter.wait(timeout=20) == 0
    start_time = time.monotonic()
    while not (is_locked := try_lock(second_mount / "lock")) and time.monotonic() - start_time < TIMEOUT:
        time.sleep(1)
    print("expected: the lock is free after its last holder has exited")
    print(
        f"got: free on the other mount={is_locked}, free on the same mount={try_lock(first_mount / 'lock')}, "
        f"{time.monotonic() - start_time:.0f} s after the exit"
    )
exit_with_verdict(not is_locked)

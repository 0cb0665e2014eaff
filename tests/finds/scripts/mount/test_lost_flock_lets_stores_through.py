"""After the loss of a flock lock, stores through a mapping of the process's second descriptor reach the file.

Mount A is paused until its session expires, and mount B takes the lock and writes. With --control, the lock
is an fcntl lock, which does fence the stores.
"""
import fcntl
import mmap
import os
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes

set_lock = fcntl.lockf if IS_CONTROL else fcntl.flock
with Cluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_a / "file").write_bytes(b"-")
    pid = os.fork()
    if pid == 0:
        try:
            locker, mapped = (os.open(mount_a / "file", os.O_RDWR) for _ in range(2))
            new_holder = os.open(mount_b / "file", os.O_RDWR)
            set_lock(locker, fcntl.LOCK_EX)
            mapping = mmap.mmap(mapped, 1)
            mapping[:] = b"1"
            mapping.flush()
            with pause_processes([cluster.mount_processes[mount_a].pid]):
                set_lock(new_holder, fcntl.LOCK_EX)
                os.write(new_holder, b"B")
            time.sleep(3)
            mapping[:] = b"A"
            mapping.flush()
            print("msync succeeded", flush=True)
        except OSError as error:
            print(f"the former holder got {error}", flush=True)
        finally:
            os._exit(0)
    print(f"wait status of the former holder: {os.waitpid(pid, 0)[1]}")
    data = cluster.read_file("/file")
print(f"expected the new holder's b'B', got {data}")
exit_with_verdict(data != b"B")

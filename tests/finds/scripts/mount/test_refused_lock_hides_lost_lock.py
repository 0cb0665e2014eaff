"""After a process has lost an fcntl lock, its writes through every descriptor must give EIO.

A process on mount A locks a file through one descriptor. A is paused until its session expires, and mount B
takes the lock and writes. The process tries to lock through a second descriptor, which is refused, and then
writes through that descriptor. With --control, it leaves out the refused attempt.
"""
import fcntl
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_a / "file").write_bytes(b"-")
    with open(mount_a / "file", "r+b", 0) as locker, open(mount_a / "file", "r+b", 0) as writer:
        with open(mount_b / "file", "r+b", 0) as new_holder:
            fcntl.lockf(locker, fcntl.LOCK_EX)
            with cluster.pause(mount_a.name):
                fcntl.lockf(new_holder, fcntl.LOCK_EX)
                new_holder.write(b"B")
            time.sleep(2)
            try:
                if not IS_CONTROL:
                    fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                print(f"lock attempt: {error}")
            try:
                writer.write(b"A")
            except OSError as error:
                print(f"write: {error}")
            data = os.pread(new_holder.fileno(), 1, 0)
    print(f"expected the holder's b'B', got {data}")
exit_with_verdict(data != b"B")

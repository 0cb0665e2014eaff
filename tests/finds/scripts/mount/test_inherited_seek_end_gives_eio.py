"""SEEK_END on an inherited descriptor gives EIO in a lazily unmounted mount while another node appends.

The opener has exited, and each lseek is made by a new process. --control leaves out the unmount.
"""
import collections
import errno
import os
import socket
import subprocess
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict


def seek_end(descriptor):
    size = os.fstat(descriptor).st_size
    try:
        return "ok" if size <= os.lseek(descriptor, 0, os.SEEK_END) < 1 << 40 else "wrong"
    except OSError as error:
        return errno.errorcode[error.errno]


with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_b / "log").write_bytes(b"a" * 1000)
    receiver, sender = socket.socketpair()
    if (pid := os.fork()) == 0:
        os.chdir(mount_a)
        if not IS_CONTROL:
            subprocess.run(["umount", "--lazy", mount_a], check=True, cwd="/")
        time.sleep(1)
        socket.send_fds(sender, [b"-"], [os.open("log", os.O_RDONLY)])
        os._exit(0)
    descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
    os.waitpid(pid, 0)
    end_time = time.monotonic() + 15
    if (appender_pid := os.fork()) == 0:
        with open(mount_b / "log", "ab", 0) as appender:
            while time.monotonic() < end_time:
                appender.write(b"b" * 100)
        os._exit(0)
    counts = collections.Counter()
    while time.monotonic() < end_time:
        if (pid := os.fork()) == 0:
            sender.send(seek_end(descriptor).encode())
            os._exit(0)
        counts[receiver.recv(100).decode()] += 1
        os.waitpid(pid, 0)
    os.waitpid(appender_pid, 0)
    os.close(descriptor)
print(f"expected only 'ok', got {dict(counts)}")
exit_with_verdict(set(counts) != {"ok"})

"""One thread calls write, ftruncate, and then sendfile or copy_file_range, which gives EIO. Nothing is
concurrent.

An idle process on another node has the file open for writing eight times, as eight ranks would. --control
writes only as much as the truncation keeps.
"""
import collections
import errno
import os
import subprocess
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

HOLDER = (
    "import os, sys; [os.open(sys.argv[1], os.O_RDWR | os.O_CREAT) for _ in range(8)]; "
    "print(flush=True); sys.stdin.read()"
)
counts = collections.Counter()
with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    for index, call in enumerate(["sendfile", "copy_file_range"] * 10):
        command = [sys.executable, "-c", HOLDER, mount_b / str(index)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
            holder.stdout.readline()
            with open(mount_a / str(index), "r+b", 0) as file, open(os.memfd_create("copy"), "wb") as copy:
                file.write(b"a" * (1000 if IS_CONTROL else 2000))
                file.truncate(1000)
                try:
                    if call == "sendfile":
                        result = os.sendfile(copy.fileno(), file.fileno(), 0, 100)
                    else:
                        with open(mount_a / str(index), "rb", 0) as source:
                            result = os.copy_file_range(source.fileno(), file.fileno(), 100, 0, 500)
                except OSError as error:
                    result = errno.errorcode[error.errno]
                counts[call, result] += 1
    print("expected 100 from each call, got", dict(counts))
exit_with_verdict(any(result != 100 for _, result in counts))

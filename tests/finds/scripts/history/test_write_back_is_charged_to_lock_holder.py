"""M10, B3: msync runs at the limit of another job that maps the file and locks one byte. --control omits the
lock.
"""
import mmap
import os
import subprocess
import sys
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL

enter_private_namespaces()
HOLDER = """
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[2] == "False":
    fcntl.lockf(descriptor, fcntl.LOCK_SH, 1)
mapping = mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)
print(mapping[0], flush=True)
sys.stdin.read()
"""
with NamespaceCluster(3, 1, "128MiB", uses_tmpfs=True) as cluster:
    path = cluster.start_mount("c0") / "file"
    cluster.try_run("job", "set", "limited", "--limit", "1MiB/s")
    path.write_bytes(bytes(28 << 20))
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER, path, str(IS_CONTROL)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=os.environ | {"FAIRFS_JOB": "limited"},
    )
    holder.stdout.readline()
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 12 << 20, offset=16 << 20) as mapping:
        mapping[:] = b"x" * (12 << 20)
        start_time = time.monotonic()
        mapping.flush()
        duration_s = time.monotonic() - start_time
    print(f"expected msync of 12 MiB within 5 s; got {duration_s:.2f} s")
    holder.kill()
sys.exit(duration_s > 5)

"""docs/mount.md: another mount sees no new modification time after msync, fsync and close. --control omits
the lock of another process.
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
with NamespaceCluster(3, 2, "128MiB", uses_tmpfs=True) as cluster:
    first, second = cluster.start_mount("c0"), cluster.start_mount("c1")
    stale_count = 0
    for index in range(4):
        path, other_path = first / f"file{index}", second / f"file{index}"
        path.write_bytes(bytes(1 << 20))
        holder = subprocess.Popen(
            [sys.executable, "-c", HOLDER, path, str(IS_CONTROL)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        old_time = other_path.stat().st_mtime_ns
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[-16:] = expected = os.urandom(16)
            mapping.flush()
            os.fsync(file.fileno())
        assert other_path.read_bytes()[-16:] == expected
        time.sleep(12 if index == 0 else 0)
        advance_ns = other_path.stat().st_mtime_ns - old_time
        holder.communicate()
        print(
            f"expected a later mtime; got +{advance_ns} ns "
            f"(+{other_path.stat().st_mtime_ns - old_time} ns after the holder's exit)"
        )
        stale_count += advance_ns == 0
sys.exit(stale_count != 0)

"""FAIRFS_WRITE_BEHIND and FAIRFS_JOB of a process must apply, whatever other processes do.

The mount has write-behind, and the disks are the modelled hard disks. One process maps a file a second time,
which writes back its 3 MiB of dirty pages, while its second thread opens a file. An unrelated process with
FAIRFS_WRITE_BEHIND=0 opens a file meanwhile. All storage servers are then paused, so that process's write
must wait. With --control the first process has no dirty pages.
"""
import os
import select
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, pause_processes

SIZE = 3 * MIB
MAPPER = f"""
import ctypes, mmap, os, sys, threading, time

def open_repeatedly(path):
    while True:
        os.close(os.open(path, os.O_RDONLY | os.O_CREAT))
        time.sleep(0.1)

descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
if not {IS_CONTROL}:
    mapping[:] = b"x" * {SIZE}
threading.Thread(target=open_repeatedly, args=(sys.argv[1] + ".second",), daemon=True).start()
time.sleep(1)
print(flush=True)
# Unlike the mmap module, ctypes releases the GIL.
libc = ctypes.CDLL(None)
libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
"""
WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(1, b"o")
os.read(0, 1)
os.write(descriptor, b"data")
os.write(1, b"w")
"""

with Cluster("--disk-model") as cluster:
    mount_point = cluster.start_mount("a", "-o", "write_behind=64MiB")
    with open(mount_point / "mapped", "wb") as file:
        file.truncate(SIZE)
    mapper = subprocess.Popen([sys.executable, "-c", MAPPER, mount_point / "mapped"], stdout=subprocess.PIPE)
    mapper.stdout.readline()
    time.sleep(0.5)
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, mount_point / "output"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        env=dict(os.environ, FAIRFS_WRITE_BEHIND="0"),
    )
    assert writer.stdout.read(1) == b"o"
    with pause_processes(cluster.list_daemon_pids("storage")):
        writer.stdin.write(b"g")
        has_returned = bool(select.select([writer.stdout], [], [], 1)[0])
    assert writer.wait(timeout=60) == 0 and mapper.wait(timeout=120) == 0
    print(f"expected write() to wait while all storage servers are paused; got returned={has_returned}")
exit_with_verdict(has_returned)

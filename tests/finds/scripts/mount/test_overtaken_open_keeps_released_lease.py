"""`fstat`, SEEK_END and mappings must show a finished write of another mount.

Mount C has the file open, and is paused for 0.5 s, less than its lease. An open for writing on mount A waits
for C. Meanwhile a second thread on A opens the file for reading and closes it. Later, mount B overwrites and
extends the file. A then checks its first descriptor, and writes a line at SEEK_END under a lock. With
--control the second open is left out.
"""
import concurrent.futures
import fcntl
import mmap
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

OLD_DATA, NEW_DATA, LINE = b"old\n", b"NEW\nline of B\n", b"line of A\n"

with LocalCluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
    first_path, second_path, third_path = (cluster.start_mount(name) / "file" for name in "abc")
    second_path.write_bytes(OLD_DATA)
    idle_reader = os.open(third_path, os.O_RDONLY)
    second_path.chmod(0o664)  # C keeps the contents lease, and loses the inode lease.
    time.sleep(1.5)
    with cluster.pause(third_path.parent.name):
        pending_open = pool.submit(os.open, first_path, os.O_RDWR)
        time.sleep(0.2)
        if not IS_CONTROL:
            os.close(os.open(first_path, os.O_RDONLY))
        time.sleep(0.3)
    descriptor = pending_open.result()
    mapping = mmap.mmap(descriptor, len(OLD_DATA), prot=mmap.PROT_READ)
    assert mapping[:] == OLD_DATA
    time.sleep(2)
    with open(second_path, "r+b") as file:
        file.write(NEW_DATA)
    time.sleep(3)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    observed = {
        "mapping": mapping[:],
        "st_size": os.fstat(descriptor).st_size,
        "SEEK_END": os.lseek(descriptor, 0, os.SEEK_END),
    }
    os.write(descriptor, LINE)
    mapping.close()
    os.close(descriptor)
    os.close(idle_reader)
    observed["final_contents"] = cluster.read_file("/file")
    expected = {
        "mapping": NEW_DATA[: len(OLD_DATA)],
        "st_size": len(NEW_DATA),
        "SEEK_END": len(NEW_DATA),
        "final_contents": NEW_DATA + LINE,
    }
    print("expected:", expected)
    print("got:     ", observed)
exit_with_verdict(observed != expected)

"""After munmap and close, other nodes keep the old modification time if another process maps the file.

So rsync keeps an old backup. --control omits the second mapping. The second process never stores.
"""
import mmap
import os
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

# This is the default mode of numpy.memmap.
MAPPER = """
import mmap, sys
file = open(sys.argv[1], "r+b")
mapping = None if sys.argv[2] == "True" else mmap.mmap(file.fileno(), 0)
print(flush=True)
sys.stdin.read()
"""
WAIT_S = 25

with Cluster() as cluster:
    local_path, remote_path = [cluster.start_mount(name) / "data" for name in ("m0", "m1")]
    backup_path = cluster.directory / "backup"
    local_path.write_bytes(b"old")
    os.utime(local_path, (time.time() - 3600,) * 2)
    old_status = remote_path.stat()
    subprocess.run(["rsync", "-a", remote_path, backup_path], check=True, timeout=60)
    with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapper = subprocess.Popen([sys.executable, "-c", MAPPER, local_path, str(IS_CONTROL)],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        mapper.stdout.readline()
        mapping[:] = b"new"
    time.sleep(WAIT_S)
    subprocess.run(["rsync", "-a", remote_path, backup_path], check=True, timeout=60)
    status, backup = remote_path.stat(), backup_path.read_bytes()
    print(f"{WAIT_S} s after the close: data {remote_path.read_bytes()}, "
          f"mtime changed: {status.st_mtime != old_status.st_mtime}, "
          f"ctime changed: {status.st_ctime != old_status.st_ctime}; expected backup b'new', got {backup}")
    mapper.communicate(timeout=60)
exit_with_verdict(backup != b"new")

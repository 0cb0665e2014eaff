"""An appender's SEEK_END gives 2^62 in a lazily unmounted mount. --control leaves out the unmount."""
import os
import subprocess
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_b / "log").write_bytes(b"a" * 1000)
    os.chdir(mount_a)
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", mount_a], check=True, cwd="/")
    time.sleep(1)
    descriptor = os.open("log", os.O_WRONLY | os.O_APPEND)
    os.chdir("/")
    positions = []
    for _ in range(3):
        with open(mount_b / "log", "ab") as writer:
            writer.write(b"b" * 1000)
        positions.append(os.lseek(descriptor, 0, os.SEEK_END))
        time.sleep(0.2)
    os.close(descriptor)
print("SEEK_END: expected [2000, 3000, 4000], got", positions)
exit_with_verdict(positions != [2000, 3000, 4000])

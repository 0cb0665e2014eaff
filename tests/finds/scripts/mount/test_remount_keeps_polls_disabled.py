"""After a remount from an earlier build, an io_uring read past the end of a file repeats its bytes.

FAIRFS_OLD_BUILD is a build that does not answer polls. A program calls select on a file before the remount.
With --control, it does not.
"""
import os
import select
import shutil
import subprocess
from pathlib import Path

import mount_cluster
from mount_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict

with Cluster() as cluster:
    program, installed = cluster.directory / "ring_batch", cluster.directory / "fairfs"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_batch.c")], check=True)
    installed.symlink_to(Path(os.environ["FAIRFS_OLD_BUILD"]) / "bin/fairfs")
    new_program, mount_cluster.FAIRFS = mount_cluster.FAIRFS, str(installed)
    mount = cluster.start_mount("a")
    mount_cluster.FAIRFS = new_program
    (mount / "data").write_bytes(b"x" * MIB)
    if not IS_CONTROL:
        with open(mount / "data") as file:
            select.select([file], [], [], 0)
    installed.unlink()
    installed.symlink_to(shutil.which(new_program))
    cluster.run_command("remount", mount)
    assert Path(f"/proc/{cluster.mount_processes[mount].pid}/exe").samefile(new_program)
    result = subprocess.run([program, mount / "data", *"0 0 0 1 4096".split()], timeout=30)
print()
exit_with_verdict(result.returncode != 0)

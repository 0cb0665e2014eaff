"""`fairfs remount` must run "the program that is now at the path from which it was started" (docs/mount.md).

The mount is started through the symlink current/fairfs. The symlink is then switched to a second release
directory, as module systems and /opt installations do. With --control the first directory's file is replaced
instead.
"""
import os
import shutil

import mount_cluster
from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

with Cluster() as cluster:
    built_program = mount_cluster.FAIRFS
    for name in ("old", "new"):
        (cluster.directory / name).mkdir()
        shutil.copy(built_program, cluster.directory / name / "fairfs")
    link = cluster.directory / "current"
    link.symlink_to("old")
    mount_cluster.FAIRFS = str(link / "fairfs")
    mount_point = cluster.start_mount("a")
    mount_cluster.FAIRFS = built_program
    if IS_CONTROL:
        os.replace(cluster.directory / "new/fairfs", cluster.directory / "old/fairfs")
    else:
        link.unlink()
        link.symlink_to("new")
    cluster.run_command("remount", mount_point)
    running_program = f"/proc/{cluster.mount_processes[mount_point].pid}/exe"
    is_upgraded = os.path.samefile(running_program, link / "fairfs")
    print(
        f"remount exited with 0; expected {(link / 'fairfs').resolve()} to run, got"
        f" {os.readlink(running_program)}"
    )
exit_with_verdict(not is_upgraded)

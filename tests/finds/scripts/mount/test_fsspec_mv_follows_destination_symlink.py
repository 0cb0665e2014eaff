"""Root's fsspec `mv` merges through a user's symlink below the destination, and replaces another user's file.

The user owns /home/user and /project/user. With --control, the symlink is an ordinary directory.
"""
import contextlib
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

USER_ID, OTHER_USER_ID = 60001, 60002

with LocalCluster() as cluster:
    mount = cluster.start_mount("m0")
    for name, uid in (("home/user", USER_ID), ("project/user", USER_ID), ("home/other", OTHER_USER_ID)):
        (mount / name).mkdir(0o700, parents=True)
        os.chown(mount / name, uid, uid)
    private_path = mount / "home/other/profile"
    private_path.write_text("original")
    os.chown(private_path, OTHER_USER_ID, OTHER_USER_ID)
    root = os.open(mount, os.O_PATH)
    os.seteuid(USER_ID)
    try:
        os.mkdir("home/user/data", dir_fd=root)
        with open(os.open("home/user/data/profile", os.O_WRONLY | os.O_CREAT, dir_fd=root), "w") as file:
            file.write("replaced")
        if IS_CONTROL:
            os.mkdir("project/user/data", dir_fd=root)
        else:
            os.symlink("../../home/other", "project/user/data", dir_fd=root)
    finally:
        os.seteuid(0)
        os.close(root)
    cluster.connect_client()
    from fairfs.filesystem import FairfsFileSystem
    filesystem = FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    with contextlib.suppress(NotADirectoryError):
        filesystem.mv("/home/user", "/project/user", recursive=True)
    result = private_path.read_text(), private_path.stat().st_uid
    print(f"/home/other/profile: expected ('original', {OTHER_USER_ID}), got {result}")
exit_with_verdict(result != ("original", OTHER_USER_ID))

"""After a move into a directory that another node has renamed, `../..` stays old and a rename gives ESTALE.

Node b calls stat on `old`, node a renames it to `new`, and the same thread on node b moves `job` to `new/job`
with renameat. No calls overlap. With --control, node b calls stat on another name in between.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

NAMES = [".", "old", "job", "archive"]


def move_job_into_renamed_directory(mounts, case_name):
    """Returns node b's descriptors of NAMES."""
    root_a, root_b = [mount / case_name for mount in mounts]
    for name in NAMES[1:]:
        (root_a / name).mkdir(parents=True)
    descriptors = [os.open(root_b / name, os.O_RDONLY) for name in NAMES]
    (root_b / "old").stat()
    if IS_CONTROL:
        (root_b / "archive").stat()
    os.rename(root_a / "old", root_a / "new")
    os.rename("job", "new/job", src_dir_fd=descriptors[0], dst_dir_fd=descriptors[0])
    return descriptors


def check_second_rename(mounts):
    root, renamed, _, _ = move_job_into_renamed_directory(mounts, "rename")
    time.sleep(3)
    try:
        os.rename("job", "job", src_dir_fd=renamed, dst_dir_fd=root)
    except OSError as error:
        print(f"second renameat: expected success, got {error}")
        return False
    return True


def check_grandparent(mounts):
    _, _, job, _ = move_job_into_renamed_directory(mounts, "parent")
    root = mounts[0] / "parent"
    (root / "result").write_text("unrelated")
    os.rename(root / "new", root / "archive/new")
    time.sleep(3)
    descriptor = os.open("../../result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=job)
    os.write(descriptor, b"output")
    os.close(descriptor)
    contents = {str(path.relative_to(root)): path.read_text() for path in root.rglob("result")}
    expected_contents = {"result": "unrelated", "archive/result": "output"}
    print(f"after a write to ../../result: expected {expected_contents}, got {contents}")
    return contents == expected_contents


with LocalCluster() as cluster:
    mount_points = [cluster.start_mount(name) for name in "ab"]
    results = [check_second_rename(mount_points), check_grandparent(mount_points)]
exit_with_verdict(not all(results))

"""A successful rename of a directory leaves `..` at a former parent, and the next rename gives ESTALE.

Node b has the directory `job` open, and calls stat on it. Node a moves it to `queue1`. The same thread on
node b then moves it to `queue2` with renameat. No calls overlap. With --control, node b calls stat on another
name in between.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict


def move_job_on_both_nodes(mounts, case_name):
    """Returns node b's descriptors of `job`, `queue1` and `queue2`."""
    root_a, root_b = [mount / case_name for mount in mounts]
    names = ["job", "queue1", "queue2"]
    for name in names:
        (root_a / name).mkdir(parents=True)
    descriptors = [os.open(root_b / name, os.O_RDONLY) for name in names]
    (root_b / "job").stat()
    if IS_CONTROL:
        (root_b / "queue1").stat()
    os.rename(root_a / "job", root_a / "queue1/job")
    time.sleep(0.2)
    start_time = time.monotonic()
    os.rename("job", "job", src_dir_fd=descriptors[1], dst_dir_fd=descriptors[2])
    print(f"{case_name}: renameat succeeded after {time.monotonic() - start_time:.2f} s")
    return descriptors


def check_parent(mounts):
    job, _, _ = move_job_on_both_nodes(mounts, "parent")
    (mounts[0] / "parent/result").write_text("unrelated")
    time.sleep(3)
    descriptor = os.open("../result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=job)
    os.write(descriptor, b"output")
    os.close(descriptor)
    root = mounts[0] / "parent"
    contents = {str(path.relative_to(root)): path.read_text() for path in root.rglob("result")}
    expected_contents = {"result": "unrelated", "queue2/result": "output"}
    print(f"after a write to ../result: expected {expected_contents}, got {contents}")
    return contents == expected_contents


def check_second_rename(mounts):
    _, queue1, queue2 = move_job_on_both_nodes(mounts, "rename")
    try:
        os.rename("job", "job", src_dir_fd=queue2, dst_dir_fd=queue1)
    except OSError as error:
        print(f"second renameat: expected success, got {error}")
        return False
    return True


with LocalCluster() as cluster:
    mount_points = [cluster.start_mount(name) for name in "ab"]
    results = [check_parent(mount_points), check_second_rename(mount_points)]
exit_with_verdict(not all(results))

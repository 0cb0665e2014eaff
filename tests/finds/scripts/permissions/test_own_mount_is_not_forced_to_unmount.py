"""A user's `umount --force` only detaches the mount: open files stay writable, and get a wrong size.

With --control, root runs the same command.
"""
import os
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, UserProcess, enter_mount_namespace, get_outcome


def use_file(path, ready_descriptor, continue_descriptor):
    descriptor = os.open(path, os.O_RDWR)
    os.write(ready_descriptor, b".")
    os.read(continue_descriptor, 1)
    copied = get_outcome(os.sendfile, os.memfd_create("output"), descriptor, 0, 1000)
    return copied, get_outcome(os.pwrite, descriptor, b"x", 0)


enter_mount_namespace()
with SharedCluster() as cluster:
    path = cluster.mount("root") / "file"
    path.write_bytes(b"a" * 100)
    path.chmod(0o666)
    mount_point = cluster.mount_as(ALICE_UID, "alice")
    ready_pipe, continue_pipe = os.pipe(), os.pipe()
    user_process = UserProcess(ALICE_UID, use_file, mount_point / "file", ready_pipe[1], continue_pipe[0])
    os.read(ready_pipe[0], 1)
    cluster.run("umount", "--force", mount_point, uid=0 if IS_CONTROL else ALICE_UID)
    with path.open("ab") as file:
        file.write(b"b" * 100)
    time.sleep(2)
    os.write(continue_pipe[1], b".")
    copied, written = user_process.wait_for_outcome()
print(f"pwrite: expected an error, got {written}; sendfile of the 200 bytes gave {copied}")
sys.exit(report_verdict(written == 1))

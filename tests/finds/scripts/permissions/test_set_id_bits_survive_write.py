"""A write by another user keeps the set-id bits if they were set after that user's open.

Root makes a world-writable program set-uid (mode 6755) while bob has it open. Bob overwrites it with `id`,
and runs it through a second mount: first while his descriptor is open, and then after he has killed his
writer. With --control, the bits are set before the open.
"""
import os
import shutil
import signal
import stat
import subprocess
import sys
import time
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import BOB_UID, UserProcess

SESSION_EXPIRY_S = 25


def start_writer(path, open_file):
    """Return a wait function for a process of bob that has overwritten `path` and keeps it open."""
    shutil.copy(shutil.which("true"), path)
    path.chmod(0o6777 if IS_CONTROL else 0o777)
    writer_pipe, parent_pipe = os.pipe(), os.pipe()
    program = Path(shutil.which("id")).read_bytes()

    def write_after_chmod():
        file = open_file()
        os.write(writer_pipe[1], b".")
        os.read(parent_pipe[0], 1)
        file.write(program)
        os.write(writer_pipe[1], b".")
        signal.pause()

    writer_process = UserProcess(BOB_UID, write_after_chmod)
    os.read(writer_pipe[0], 1)
    path.chmod(0o6755)
    os.write(parent_pipe[1], b".")
    os.read(writer_pipe[0], 1)
    return writer_process


def kill_writer(writer_process):
    os.kill(writer_process.pid, signal.SIGKILL)
    writer_process.wait_for_outcome()


def check_program(label, path, is_executed=True):
    """Print the mode of `path` and bob's effective uid in it. Return whether it is set-uid."""
    mode = stat.S_IMODE(path.stat().st_mode)
    effective_uid = "(not run)"
    if is_executed:
        effective_uid = subprocess.run(
            [path, "-u"], user=BOB_UID, group=BOB_UID, capture_output=True, text=True, timeout=60
        ).stdout.strip()
    print(f"got ({label}): mode {mode:04o}, effective uid {effective_uid}")
    return mode & stat.S_ISUID != 0


def open_with_library(remote_path):
    import fairfs

    return fairfs.Client().open(remote_path, "r+")


def main():
    with SharedCluster() as cluster:
        first_mount, second_mount = cluster.mount("first", "-o", "suid"), cluster.mount(
            "second", "-o", "suid"
        )
        print(
            f"expected: mode 0755 once the write of uid {BOB_UID} has returned, and effective uid {BOB_UID}"
        )
        local_path = cluster.local_directory / "program"
        writer = start_writer(local_path, lambda: open(local_path, "r+b", buffering=0))
        check_program("local file system, descriptor open", local_path, is_executed=False)
        kill_writer(writer)

        writer = start_writer(first_mount / "a", lambda: open(first_mount / "a", "r+b", buffering=0))
        is_bug_shown = check_program("mount, descriptor open", second_mount / "a", is_executed=False)
        kill_writer(writer)  # Until then, an exec gives ETXTBSY, as on a local file system.
        is_bug_shown |= check_program("mount, after SIGKILL of the writer", second_mount / "a")

        kill_writer(start_writer(first_mount / "b", lambda: open_with_library("/b")))
        time.sleep(SESSION_EXPIRY_S)
        is_bug_shown |= check_program(
            f"library, {SESSION_EXPIRY_S} s after SIGKILL of the writer", second_mount / "b"
        )
        return report_verdict(is_bug_shown)


sys.exit(main())

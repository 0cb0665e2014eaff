"""A user's program exits with unlinked files open, and each metadata leader is deposed while it releases that
session.

Each file has the documented maximum of 128 extended attributes of 64 KiB. The values compress well, so the
test needs little disk space. With --control, the program closes the files one by one before it exits.
"""
import fcntl
import os
import signal
import subprocess
import sys
import time

from site_support import (
    ALICE_UID,
    BOB_UID,
    IS_CONTROL,
    Site,
    call_as,
    get_outcome,
    report_result,
    start_as,
    wait_until,
)

FILE_COUNT, WRITER_COUNT = 1024, 32
ATTRIBUTE_COUNT, ATTRIBUTE_VALUE = 128, b"v" * 65536
OBSERVATION_S = 150


def set_attributes(paths):
    for path in paths:
        path.touch()
        for index in range(ATTRIBUTE_COUNT):
            os.setxattr(path, f"user.a{index}", ATTRIBUTE_VALUE)


def exit_with_unlinked_files():
    import fairfs

    client = fairfs.Client(timeout_s=30)
    files = [client.open(f"/data/{index}") for index in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        client.unlink(f"/data/{index}")
    if IS_CONTROL:
        for file in files:
            file.close()
            time.sleep(0.02)
    os._exit(0)


def lock_file(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return descriptor


def kill_mount_with_lock(site):
    """Kill the process of a second mount that holds a lock on /locked."""
    mount_point = site.directory / "second"
    mount_point.mkdir()
    mount_process = subprocess.Popen([site.program, "mount", "--foreground", mount_point])
    site.mount_points.append(mount_point)
    wait_until(mount_point.is_mount)
    descriptor = lock_file(mount_point / "locked")
    mount_process.send_signal(signal.SIGKILL)
    mount_process.wait()
    get_outcome(os.close, descriptor)


def count_elections(site):
    return sum(
        path.read_text().count("is the leader from") for path in site.directory.glob("logs/metadata-*")
    )


def main():
    with Site() as site:
        mount_point = site.mount()
        directory = mount_point / "data"
        directory.mkdir()
        directory.chmod(0o777)
        paths = [directory / str(index) for index in range(FILE_COUNT)]
        # Several uids only shorten the preparation, because the log's batches are limited for each job.
        writers = [
            start_as(62000 + index, set_attributes, paths[index::WRITER_COUNT], timeout_s=900)
            for index in range(WRITER_COUNT)
        ]
        assert [wait_for_writer() for wait_for_writer in writers] == [None] * WRITER_COUNT
        election_count = count_elections(site)
        call_as(ALICE_UID, exit_with_unlinked_files)
        time.sleep(2)
        kill_mount_with_lock(site)
        time.sleep(OBSERVATION_S)
        election_count = count_elections(site) - election_count
        is_lock_free = get_outcome(lock_file, mount_point / "locked") != "EAGAIN"
        print(
            f"expected after {OBSERVATION_S} s: no election, a dead mount's lock is free, and 3 files exist"
        )
        print(f"got: {election_count} elections; the lock is free: {is_lock_free}")
        print(site.run("status", uid=BOB_UID, check=False).stdout)
        return report_result(election_count > 1)


sys.exit(main())

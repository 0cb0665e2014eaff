"""An open descriptor loses its access when the session expires, if the file's mode does not allow a new open.

Alice creates a read-only file with open(O_CREAT | O_WRONLY, 0444), as `cp` of a read-only file, `tar` and
`git` do. The mount's process is then paused for longer than the session timeout. With --control, the mode is
0644.
"""
import os
import signal
import subprocess
import sys
import time

from site_support import ALICE_UID, IS_CONTROL, Site, get_outcome, report_result, start_as, wait_until

PAUSE_S = 25
CHUNK = b"x" * (256 << 10)


def main():
    with Site() as site:
        mount_point = site.directory / "mount"
        mount_point.mkdir()
        mount_process = subprocess.Popen([site.program, "mount", "--foreground", mount_point])
        site.mount_points.append(mount_point)
        wait_until(mount_point.is_mount)
        writer_pipe, parent_pipe = os.pipe(), os.pipe()

        def write_file():
            descriptor = os.open(
                mount_point / "output", os.O_CREAT | os.O_WRONLY, 0o644 if IS_CONTROL else 0o444
            )
            os.write(descriptor, CHUNK)
            os.write(writer_pipe[1], b".")
            os.read(parent_pipe[0], 1)
            return [get_outcome(os.write, descriptor, CHUNK) for _ in range(6)] + [
                get_outcome(os.close, descriptor)
            ]

        wait_for_writer = start_as(ALICE_UID, write_file, timeout_s=PAUSE_S + 40)
        os.read(writer_pipe[0], 1)
        mount_process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        mount_process.send_signal(signal.SIGCONT)
        time.sleep(3)
        os.write(parent_pipe[1], b".")
        outcomes = wait_for_writer()
        expected_outcomes = [len(CHUNK)] * 6 + [None]
        print(f"expected: six writes and the close give {expected_outcomes}\ngot:      {outcomes}")
        return report_result(outcomes != expected_outcomes)


sys.exit(main())

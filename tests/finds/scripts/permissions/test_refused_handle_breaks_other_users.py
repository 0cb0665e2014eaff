"""A mount queries sizes and leases through the newest handle of a file, whoever owns it.

Alice has her own file open and mapped on the first mount. Bob opens it after her, and the leader later
refuses his handle. Alice then gets errors, old mapped bytes, and zeros past the end of the file from
sendfile.

The default trigger is `job set --owner` for bob's job. With --pause it is alice's `chmod 600` and a pause of
the mount's process for longer than the session timeout. With --control, bob opens the file before alice does.
"""
import mmap
import os
import signal
import subprocess
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as, get_outcome
from harness.waiting import wait_until

IS_PAUSED = "--pause" in sys.argv
PAUSE_S = 25
FILE_SIZE = 5000
ROUND_COUNT = 20
READER_PROGRAM = "import sys; file = open(sys.argv[1]); print(flush=True); sys.stdin.read()"


def check_file(first_path, second_path, alice_pipe, parent_pipe):
    descriptor = os.open(first_path, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, FILE_SIZE, prot=mmap.PROT_READ)
    os.write(alice_pipe[1], b".")
    os.read(parent_pipe[0], 1)
    writer = os.open(second_path, os.O_WRONLY)
    stale_count = 0
    for index in range(1, ROUND_COUNT + 1):
        os.pwrite(writer, bytes([index]) * FILE_SIZE, 0)
        stale_count += mapping[0] != index
        time.sleep(0.05)
    return {
        "stale mapped reads": stale_count,
        "fstat size": get_outcome(lambda: os.fstat(descriptor).st_size),
        "sendfile length": get_outcome(os.sendfile, os.memfd_create("copy"), descriptor, 0, 1 << 20),
        "open": get_outcome(lambda: os.close(os.open(first_path, os.O_RDONLY))),
    }


def main():
    with SharedCluster() as cluster:
        first_mount = cluster.directory / "first"
        first_mount.mkdir()
        mount_process = subprocess.Popen([cluster.program, "mount", "--foreground", first_mount])
        cluster.mount_points.append(first_mount)
        wait_until(first_mount.is_mount)
        first_path, second_path = first_mount / "data", cluster.mount("second") / "data"
        call_as(ALICE_UID, second_path.write_bytes, bytes(FILE_SIZE))
        cluster.run("job", "set", "ocean", "--weight", 8)

        def start_bob():
            reader = subprocess.Popen(
                [sys.executable, "-c", READER_PROGRAM, first_path],
                user=BOB_UID,
                group=BOB_UID,
                env={"FAIRFS_JOB": "ocean"},
                cwd="/",
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            assert reader.stdout.readline() == b"\n"
            return reader

        bob_process = start_bob() if IS_CONTROL else None
        alice_pipe, parent_pipe = os.pipe(), os.pipe()
        alice_process = UserProcess(ALICE_UID, check_file, first_path, second_path, alice_pipe, parent_pipe)
        os.read(alice_pipe[0], 1)
        bob_process = bob_process or start_bob()
        if IS_PAUSED:
            call_as(ALICE_UID, second_path.chmod, 0o600)
            mount_process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            mount_process.send_signal(signal.SIGCONT)
            time.sleep(8)
        else:
            cluster.run("job", "set", "ocean", "--owner", ALICE_UID)
        os.write(parent_pipe[1], b".")
        outcome = alice_process.wait_for_outcome()
        bob_process.communicate()
        expected = {
            "stale mapped reads": 0,
            "fstat size": FILE_SIZE,
            "sendfile length": FILE_SIZE,
            "open": None,
        }
        print(f"expected: {expected}\ngot:      {outcome}")
        return report_verdict(outcome != expected)


sys.exit(main())

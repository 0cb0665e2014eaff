"""After the quota has refused write-behind data, the mount still counts that data in the file's size.

With --control, write-behind is off.
"""
import os
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as, get_outcome

MIB = 1 << 20


def measure_sizes(path):
    descriptor = os.open(path, os.O_RDONLY)
    return {
        "stat": path.stat().st_size,
        "SEEK_END": os.lseek(descriptor, 0, os.SEEK_END),
        "read": len(os.pread(descriptor, 32 * MIB, 0)),
        "sendfile of the last 5 bytes": os.sendfile(os.memfd_create("copy"), descriptor, 16 * MIB - 5, 100),
    }


def main():
    with SharedCluster() as cluster:
        first_mount = cluster.mount("first", "-o", f"write_behind={0 if IS_CONTROL else '64MiB'}")
        second_mount = cluster.mount("second")
        cluster.run("quota", "set", ALICE_UID, "--bytes", "10MiB")
        writer_pipe = os.pipe()

        def write_past_quota():
            descriptor = os.open(first_mount / "output", os.O_CREAT | os.O_RDWR, 0o644)
            outcomes = [get_outcome(os.write, descriptor, b"x" * MIB) for _ in range(20)]
            print(f"last write: {outcomes[-1]}; fsync: {get_outcome(os.fsync, descriptor)}", flush=True)
            os.write(writer_pipe[1], b".")
            signal.pause()

        writer_process = UserProcess(ALICE_UID, write_past_quota)
        os.read(writer_pipe[0], 1)
        time.sleep(5)
        outcome = call_as(BOB_UID, measure_sizes, first_mount / "output")
        expected = call_as(BOB_UID, measure_sizes, second_mount / "output")
        os.kill(writer_process.pid, signal.SIGKILL)
        writer_process.wait_for_outcome()
        print(
            f"expected 5 s later, as on another mount: {expected}\ngot on the writer's mount:              "
            f" {outcome}"
        )
        return report_verdict(outcome != expected)


sys.exit(main())

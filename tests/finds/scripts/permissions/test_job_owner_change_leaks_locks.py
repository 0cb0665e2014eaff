"""After `job set --owner`, a process of another uid can neither unlock nor close, so its lock outlives it.

Bob runs under the ownerless job `ocean` and holds an flock. The administrator gives the job to alice, and bob
exits. With --control, the administrator changes only the weight.
"""
import fcntl
import os
import subprocess
import sys
import time

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, call_as, report_result

LOCK_TIMEOUT_S = 45
HOLDER_PROGRAM = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"data")
print("locked", flush=True)
sys.stdin.read()
"""


def try_lock(path):
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return "locked"


def main():
    with Site() as site:
        first_mount, second_mount = site.mount("first"), site.mount("second")
        (first_mount / "shared").touch()
        (first_mount / "shared").chmod(0o666)
        site.run("job", "set", "ocean", "--weight", 8)
        with subprocess.Popen(
            [sys.executable, "-c", HOLDER_PROGRAM, first_mount / "shared"],
            user=BOB_UID,
            group=BOB_UID,
            env={"FAIRFS_JOB": "ocean"},
            cwd="/",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as holder:
            assert holder.stdout.readline() == b"locked\n"
            site.run("job", "set", "ocean", *(["--weight", 9] if IS_CONTROL else ["--owner", ALICE_UID]))
            stat_outcome = call_as(ALICE_UID, lambda: (first_mount / "shared").stat().st_size)
        exit_time = time.monotonic()
        while True:
            outcomes = [
                call_as(ALICE_UID, try_lock, mount / "shared") for mount in (first_mount, second_mount)
            ]
            if "locked" in outcomes or time.monotonic() - exit_time > LOCK_TIMEOUT_S:
                break
            time.sleep(1)
        print(f"alice's stat while bob runs: expected size 4, got {stat_outcome}")
        print("expected: alice gets the lock once bob has exited")
        print(
            f"got:      {outcomes} on the two mounts, {time.monotonic() - exit_time:.0f} s after bob's exit"
        )
        print("purge:", site.run("purge", "/", "--user", 0, "--dry-run", "--quiet").stderr.strip())
        return report_result("locked" not in outcomes)


sys.exit(main())

"""`layout set --servers` accepts a server that does not exist. Writes then wait for ever, and so do other
users.

With --control, the layout names two servers that exist.
"""
import os
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as, make_home

STAT_TIMEOUT_S = 40


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        home = make_home(mount_point, "alice", ALICE_UID, 0o755)
        result = cluster.run(
            "layout",
            "set",
            "/alice",
            "--servers",
            "0,1" if IS_CONTROL else "0,99",
            uid=ALICE_UID,
            check=False,
        )
        print(
            f"layout set on a cluster of {cluster.server_count} servers: exit"
            f" {result.returncode} {result.stderr.strip()}"
        )
        os.setxattr(home, "user.fairfs.write_behind", b"16MiB")

        def write_and_pause():
            os.write(os.open(home / "output", os.O_CREAT | os.O_WRONLY, 0o644), b"data")
            signal.pause()

        writer_process = UserProcess(ALICE_UID, write_and_pause)
        time.sleep(2)
        size = call_as(BOB_UID, lambda: (home / "output").stat().st_size, timeout_s=STAT_TIMEOUT_S)
        print(
            f"expected: an error from `layout set` or the write, or bob's stat returns in {STAT_TIMEOUT_S} s"
        )
        print(f"got:      bob's stat: {size}")
        os.kill(writer_process.pid, signal.SIGKILL)
        writer_process.wait_for_outcome()
        print("status:", cluster.run("status").stdout.splitlines()[0])
        remount = cluster.run("remount", mount_point, check=False)
        print(f"remount after the writer's exit: exit {remount.returncode} {remount.stderr.strip()}")
        return report_verdict(not isinstance(size, int))


sys.exit(main())

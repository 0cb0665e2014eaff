"""While a node writes a file, its kernel checks permissions against the mode from before another node's
chmod.

Alice's ranks write one file on the first mount. She changes its mode on the second mount, and bob then uses
the file on the first. With --control, the ranks keep the file open but do not write.
"""
import collections
import os
import signal
import sys
import time

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, call_as, report_result, start_as

RANK_COUNT, ROUND_COUNT = 8, 60


def run_rank(path, rank):
    descriptor = os.open(path, os.O_WRONLY)
    while not IS_CONTROL:
        os.pwrite(descriptor, b"x" * 4096, rank << 16)
    signal.pause()


def main():
    with Site() as site:
        first_path, second_path = site.mount("first") / "data", site.mount("second") / "data"
        call_as(ALICE_UID, second_path.write_bytes, bytes(RANK_COUNT << 16))
        call_as(ALICE_UID, os.setxattr, second_path, "user.note", b"private")
        ranks = [start_as(ALICE_UID, run_rank, first_path, rank, timeout_s=150) for rank in range(RANK_COUNT)]
        calls = {
            "open": (lambda: os.close(os.open(first_path, os.O_RDONLY)), None, "EACCES"),
            "access": (lambda: os.access(first_path, os.R_OK), True, False),
            "getxattr": (lambda: os.getxattr(first_path, "user.note"), b"private", "EACCES"),
        }
        wrong_outcomes = collections.Counter()
        time.sleep(1)
        for _ in range(ROUND_COUNT):
            for name, (call, granted_outcome, denied_outcome) in calls.items():
                for mode, expected in ((0o600, denied_outcome), (0o644, granted_outcome)):
                    second_path.chmod(mode)
                    outcome = call_as(BOB_UID, call)
                    if outcome != expected:
                        wrong_outcomes[f"{name} after chmod {mode:o} gave {outcome}"] += 1
                    first_path.stat()
        for wait_for_rank in ranks:
            os.kill(wait_for_rank.pid, signal.SIGKILL)
            wait_for_rank()
        print(f"expected: each of bob's calls follows the completed chmod, in {ROUND_COUNT} rounds")
        print(f"got:      {dict(wrong_outcomes) or 'no wrong outcome'}")
        return report_result(bool(wrong_outcomes))


sys.exit(main())

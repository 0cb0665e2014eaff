"""One request with valid paths occupies the metadata leader for longer than its lease, and its retries depose
each successor.

The path leads through 39 symlinks at a depth of 4,000, where each directory has inherited an ACL of 511
entries. All of these are within the documented limits. With --control, the directories have no ACL.
"""
import os
import struct
import subprocess
import sys
import time

from site_support import (
    ALICE_UID,
    BOB_UID,
    CAROL_UID,
    IS_CONTROL,
    Site,
    call_as,
    get_outcome,
    make_home,
    report_result,
    start_as,
)

HALF_DEPTH, CHAIN_LENGTH, ACL_ENTRY_COUNT, DURATION_S = 2000, 37, 511, 30


def encode_acl():
    named_entries = [(2, 5, 70000 + index) for index in range(ACL_ENTRY_COUNT - 4)]
    entries = [(1, 7, -1), *named_entries, (4, 5, -1), (16, 7, -1), (32, 5, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def create_tree(home):
    if not IS_CONTROL:
        os.setxattr(home, "system.posix_acl_default", encode_acl())
    os.chdir(home)
    for name, next_name in (("start", "middle"), ("middle", "link0")):
        os.symlink("d/" * HALF_DEPTH + next_name, name)
        for _ in range(HALF_DEPTH):
            os.mkdir("d")
            os.chdir("d")
    for index in range(CHAIN_LENGTH):
        os.symlink("./" * 2040 + f"link{index + 1}", f"link{index}")
    os.mkdir(f"link{CHAIN_LENGTH}")


def probe_mutations():
    """Return the count of mkdir calls in DURATION_S, and the longest one in seconds."""
    import fairfs

    client, end_time, durations_s = fairfs.Client(timeout_s=DURATION_S), time.monotonic() + DURATION_S, []
    while (start_time := time.monotonic()) < end_time:
        get_outcome(client.make_directory, f"/probe{len(durations_s)}")
        durations_s.append(time.monotonic() - start_time)
        time.sleep(0.05)
    return len(durations_s), round(max(durations_s), 1)


def count_elections(site):
    return sum(
        path.read_text().count("is the leader from") for path in site.directory.glob("logs/metadata-*")
    )


def main():
    with Site() as site:
        assert call_as(ALICE_UID, create_tree, make_home(site.mount(), "alice", ALICE_UID, 0o755)) is None
        election_count = count_elections(site)
        wait_for_probe = start_as(CAROL_UID, probe_mutations)
        try:
            message = site.run(
                "mv", "/alice/start/a", "/alice/start/b", uid=BOB_UID, check=False, timeout_s=DURATION_S
            ).stderr
        except subprocess.TimeoutExpired:
            message = f"still running after {DURATION_S} s"
        probe = wait_for_probe()
        election_count = count_elections(site) - election_count
        print("expected: bob's mv fails with ENOENT, and there is no election")
        print(
            f"got:      {message.strip()}; {election_count} elections; carol's (mkdir count, longest s) ="
            f" {probe}"
        )
        return report_result(election_count > 1)


sys.exit(main())

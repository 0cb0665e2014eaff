"""On a user's own mount, a symlink that another node replaces gives EACCES in a directory of mode 2770.

The user has access through a supplementary group. With --control the directory has mode 2775.
"""
import collections
import os
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import (
    ALICE_UID,
    BOB_UID,
    PROJECT_GID,
    UserProcess,
    call_as,
    enter_mount_namespace,
    get_outcome,
)

DURATION_S = 8


def replace_symlink():
    import fairfs

    client = fairfs.Client()
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        client.make_symlink("run", "/project/new")
        client.rename("/project/new", "/project/latest")


def count_outcomes(path, duration_s):
    outcomes = collections.Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        outcomes[get_outcome(path.read_text)] += 1
    return outcomes


def read_symlinks(directory):
    """Return the outcomes during the replacements, and those of an unchanged symlink after their end."""
    outcomes = count_outcomes(directory / "latest", DURATION_S + 1)
    return dict(outcomes), dict(count_outcomes(directory / "constant", 0.02))


enter_mount_namespace()
with SharedCluster() as cluster:
    directory = cluster.mount("root") / "project"
    directory.mkdir()
    os.chown(directory, 0, PROJECT_GID)
    directory.chmod(0o2775 if IS_CONTROL else 0o2770)
    (directory / "run").write_text("data")
    (directory / "latest").symlink_to("run")
    (directory / "constant").symlink_to("run")
    own_directory = cluster.mount_as(ALICE_UID, "alice") / "project"
    writer_process = UserProcess(BOB_UID, replace_symlink, groups=[PROJECT_GID])
    replaced, unchanged = call_as(ALICE_UID, read_symlinks, own_directory, groups=[PROJECT_GID])
    assert writer_process.wait_for_outcome() is None
print(f"expected only 'data'; got {replaced} for the replaced symlink, then {unchanged} for an unchanged one")
sys.exit(report_verdict(set(replaced) | set(unchanged) != {"data"}))

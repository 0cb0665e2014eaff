"""Quotas of users, groups and projects, through a mount."""
import errno
import os

import pytest
from test_mount_posix import expect_errno

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing owners requires root")

KIB = 1 << 10


def get_usage(cluster, uid):
    """Return the bytes and the file count of a user, as `quota list` shows them."""
    rows = [row.split() for row in cluster.run("quota", "list").stdout.splitlines()]
    return next((" ".join(row[1:3]), int(row[-3])) for row in rows if row[0] == str(uid))


def test_attributes_and_links_are_charged_to_the_owner(cluster, mounts):
    path = mounts[0] / "f"
    path.touch()
    os.chown(path, 5001, 5001)
    cluster.run("quota", "set", 5001, "--bytes", "100KiB", "--files", 3)
    os.setxattr(path, "user.one", bytes(60 * KIB - 8))
    expect_errno(errno.EDQUOT, os.setxattr, path, "user.two", bytes(60 * KIB))
    os.link(path, mounts[0] / "second")
    os.link(path, mounts[0] / "third")
    expect_errno(errno.EDQUOT, os.link, path, mounts[0] / "fourth")
    assert get_usage(cluster, 5001) == ("60.0 KiB", 3)

    os.setxattr(path, "user.one", bytes(KIB - 8))
    os.rename(mounts[0] / "third", mounts[0] / "moved")
    (mounts[0] / "second").unlink()
    assert get_usage(cluster, 5001) == ("1.0 KiB", 2)
    cluster.run("quota", "set", 5002, "--files", 9)
    os.chown(path, 5002, 5001)
    assert [get_usage(cluster, uid) for uid in (5001, 5002)] == [("0 B", 0), ("1.0 KiB", 2)]
    path.unlink()
    (mounts[0] / "moved").unlink()
    assert get_usage(cluster, 5002) == ("0 B", 0)

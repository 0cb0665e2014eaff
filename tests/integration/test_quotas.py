"""Quotas of users, groups and projects, through a mount."""
import errno
import os

import pytest
from conftest import wait_until
from mount_support import run_shell
from test_mount_posix import expect_errno
from test_permissions import run_as

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing owners requires root")

KIB = 1 << 10


def get_usage(cluster, quota_id, *options):
    """Return the bytes and the file count of a quota, as `quota list` shows them."""
    rows = [row.split() for row in cluster.run("quota", "list", *options).stdout.splitlines()]
    return next((" ".join(row[1:3]), int(row[-3])) for row in rows if row[0] == str(quota_id))


def get_free_space(directory):
    """Return what df shows, in KiB and files."""
    columns = ["size", "avail", "itotal", "iavail"]
    output = run_shell(f"df -k --output={','.join(columns)} .", directory)
    return dict(zip(columns, map(int, output.splitlines()[1].split())))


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


def test_group_quota_limits_all_members_and_shows_in_a_set_group_id_directory(cluster, mounts):
    os.chown(mounts[0], 0, 5100)
    mounts[0].chmod(0o2777)
    cluster.run("quota", "set", "--group", 5100, "--bytes", "1MiB", "--files", 4)
    run_as(5101, "truncate -s 768K first", mounts[0])
    assert "quota exceeded" in run_as(5102, "! truncate -s 512K second 2>&1", mounts[1])
    assert "quota exceeded" in run_as(5102, "touch third; ! touch fourth 2>&1", mounts[1])
    assert get_usage(cluster, 5100, "--groups") == ("768.0 KiB", 4)
    assert get_free_space(mounts[1]) == {"size": 1024, "avail": 256, "itotal": 4, "iavail": 0}

    run_as(5102, "chgrp 5102 second; truncate -s 512K second", mounts[1])
    assert "quota exceeded" in run_as(5102, "! chgrp 5100 second 2>&1", mounts[1], (5100,))
    cluster.run("quota", "remove", "--group", 5100)
    run_as(5102, "chgrp 5100 second", mounts[1], (5100,))
    assert get_usage(cluster, 5100, "--groups") == ("1.2 MiB", 4)


def test_project_quota_covers_existing_and_new_files(cluster, mounts, tmp_path):
    run_shell("mkdir -p p/a/b out; truncate -s 1M p/a/b/old out/file", mounts[0])
    run_shell("touch {1..600}", tmp_path)  # Several pages of a scan.
    cluster.run("put", "-r", f"{tmp_path}/.", f"/{mounts[0].name}/p/a")
    project, inode = f"/{mounts[0].name}/p", (mounts[0] / "p").stat().st_ino
    cluster.run("quota", "set", "--project", project, "--bytes", "4MiB", "--files", 1000)
    assert get_free_space(mounts[1] / "p/a/b") == {"size": 4096, "avail": 3072, "itotal": 1000, "iavail": 396}
    assert get_free_space(mounts[1] / "out")["size"] > 4096
    assert "quota exceeded" in run_shell("! dd if=/dev/zero of=p/big bs=1M seek=1K count=1 2>&1", mounts[0])

    expect_errno(errno.EXDEV, os.link, mounts[0] / "out/file", mounts[0] / "p/link")
    expect_errno(errno.EXDEV, os.rename, mounts[0] / "out", mounts[0] / "p/out")
    run_shell("rm p/big; mv out p/out; mv p/a/b/old p/old; truncate -s 3M large", mounts[0])
    expect_errno(errno.EDQUOT, os.rename, mounts[0] / "large", mounts[0] / "p/large")
    assert get_usage(cluster, inode, "--projects") == ("2.0 MiB", 606)
    run_shell("mv p/old old; mv p renamed", mounts[0])
    assert get_usage(cluster, inode, "--projects") == ("1.0 MiB", 605)
    assert f"/{mounts[0].name}/renamed\n" in cluster.run("quota", "list", "--projects").stdout

    cluster.run("quota", "remove", "--project", f"/{mounts[0].name}/renamed")
    assert str(inode) not in cluster.run("quota", "list", "--projects").stdout
    os.rename(mounts[0] / "renamed/a", mounts[0] / "a")


def test_inner_project_is_separate_and_ends_with_its_directory(cluster, mounts):
    run_shell("mkdir -p outer/inner; touch outer/f outer/inner/{f,g}", mounts[0])
    inodes = [(mounts[0] / name).stat().st_ino for name in ("outer", "outer/inner")]
    for name in ("outer/inner", "outer"):
        cluster.run("quota", "set", "--project", f"/{mounts[0].name}/{name}", "--files", 9)
    assert [get_usage(cluster, inode, "--projects")[1] for inode in inodes] == [2, 3]
    run_shell("rm -r outer/inner", mounts[0])
    wait_until(lambda: str(inodes[1]) not in cluster.run("quota", "list", "--projects").stdout)

"""POSIX ACLs through a mount, the library and the commands."""
import errno
import os
import random
import stat
import tempfile
from pathlib import Path

import pytest
from mount_support import mount_cluster, run_shell
from test_mount_posix import expect_errno
from test_permissions import GROUP, OWNER, USER, create_file, run_as
from test_security import assert_refused, assert_succeeded, site  # noqa: F401 (fixture)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the uid requires root")

READ_SCRIPT = "cat f || echo denied"


def test_change_of_an_acl_applies_at_once_on_another_mount(mounts):
    create_file(mounts[0] / "f", 0o600)
    for change, expected_output in [
        (":", "denied\n"),
        (f"setfacl -m u:{USER}:r f", "contents"),
        ("chmod g-r f", "denied\n"),
        ("chmod g+r f", "contents"),
        ("setfacl -b f", "denied\n"),
    ]:
        run_as(OWNER, change, mounts[0])
        assert run_as(USER, READ_SCRIPT, mounts[1]) == expected_output, change
    assert "not permitted" in run_as(USER, f"! setfacl -m u:{USER}:r f 2>&1", mounts[1])


def test_default_acl_replaces_the_umask_and_is_inherited(cluster, mounts):
    run_shell(f"setfacl -d -m g:{GROUP}:rwx,o::- .; umask 077; mkdir d; echo data > d/f", mounts[0])
    assert stat.S_IMODE((mounts[1] / "d/f").stat().st_mode) == 0o660
    assert run_as(USER, "echo more >> d/f; touch d/g; cat d/f", mounts[1], (GROUP,)) == "data\nmore\n"
    cluster.run("mkdir", f"/{mounts[0].name}/by-command", umask=0o077)
    assert stat.S_IMODE((mounts[1] / "by-command").stat().st_mode) == 0o770
    run_shell("setfacl -k .; umask 027; mkdir plain; mkfifo plain/fifo; touch plain/f", mounts[0])
    assert run_shell("stat -c %a plain plain/f plain/fifo", mounts[1]).split() == ["750", "640", "640"]


def test_acl_applies_to_commands_of_a_user_without_a_mount(site, tmp_path):  # noqa: F811
    site.run("put", site.create_local_file("acl", 10), "/acl")
    with mount_cluster(site, tmp_path / "mount") as root:
        run_shell(f"chmod 644 acl; setfacl -m u:{USER}:- acl", root)
    assert_succeeded(site.run_as(OWNER, "get", "/acl", "/dev/null"))
    assert_refused(site.run_as(USER, "get", "/acl", "/dev/null"), "permission denied")


def generate_acl(generator: random.Random) -> str:
    names = [f"u:{USER}", f"u:{OWNER}", f"g:{GROUP}", f"g:{GROUP + 1}", "m:"]
    entries = ["u:", "g:", "o:", *generator.sample(names, generator.randrange(len(names) + 1))]
    return ",".join(f"{entry}:{generator.randrange(8)}" for entry in entries)


def generate_changes(generator: random.Random) -> str:
    lines = []
    for index in range(40):
        name = f"d{index}"
        lines += [f"mkdir {name}", f"umask {generator.randrange(0o1000):03o}"]
        if index % 4 != 0:
            lines.append(f"setfacl -d --set {generate_acl(generator)} {name}")
        lines.append(f"touch {name}/f {name}/g; mkdir {name}/d; mkfifo {name}/p; ln -s f {name}/s")
        lines.append(f"setfacl --set {generate_acl(generator)} {name}/g")
        lines.append(f"chmod {generator.randrange(0o10000):o} {name}/{generator.choice('fgdp')}")
        lines.append(f"chown -hR {OWNER}:{GROUP + index % 3} {name}; chmod 755 {name}")
    return "\n".join(lines)


def describe_permissions(directory: Path) -> list[str]:
    script = 'for f in */*; do for t in r w x; do test -$t "$f" && echo "$f $t"; done; done; :'
    callers = [(OWNER, ()), (USER, ()), (USER + 1, ()), (USER + 1, (GROUP,)), (USER + 1, (GROUP, GROUP + 1))]
    access = [run_as(uid, script, directory, groups) for uid, groups in callers]
    return [*access, run_shell("getfacl -n * */*; stat -c '%n %a' * */*", directory)]


def test_random_acls_behave_as_on_tmpfs(mounts):
    changes = generate_changes(random.Random(1))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        os.chmod(name, 0o755)
        for directory in (Path(name), mounts[0]):
            run_shell(changes, directory)
        assert describe_permissions(mounts[1]) == describe_permissions(Path(name))


def test_acls_survive_a_copy_and_stay_off_files_as_defaults(mounts):
    run_shell(f"mkdir d; touch d/f; setfacl -R -m u:{USER}:rw,d:u:{USER}:r d; cp -a d copy", mounts[0])
    assert run_shell("getfacl -cR copy", mounts[1]) == run_shell("getfacl -cR d", mounts[1])
    default_acl = os.getxattr(mounts[1] / "copy", "system.posix_acl_default")
    expect_errno(errno.EACCES, os.setxattr, mounts[1] / "d/f", "system.posix_acl_default", default_acl)

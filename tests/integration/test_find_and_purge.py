"""`fairfs find` and `fairfs purge`, compared with find(1) on a mount."""
import operator
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from conftest import Cluster, KnownBugError, check_result, wait_until
from mount_support import mount_cluster, run_shell
from test_security import USER_ID, assert_refused, site  # noqa: F401 (fixture)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing owners requires root")

DAY_S = 86400


def create_tree(cluster: Cluster, root: Path, local_directory: Path, file_count: int) -> None:
    """Put half of the files in `root`, a top-level directory, and the others in small ones."""
    generator = random.Random(1)
    directories = [Path()]
    for index in range(file_count // 20):
        directories.append(generator.choice(directories) / f"d{index}")
        (local_directory / directories[-1]).mkdir()
    changes = []
    for index in range(file_count):
        name = (Path() if index % 2 else generator.choice(directories)) / f"f{index}"
        (local_directory / name).write_bytes(bytes(generator.choice([0, 1023, 1024, 1025])))
        times = tuple(time.time() - age_days * DAY_S for age_days in generator.choices([1, 40], k=2))
        changes.append(partial(os.chown, root / name, *generator.choices([7001, 7002], k=2)))
        changes.append(partial(os.utime, root / name, times))
    cluster.run("put", "-r", f"{local_directory}/.", f"/{root.name}")
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(operator.call, changes))


def run_find(conditions: str, directory: Path) -> list[str]:
    script = f"find . -mindepth 1 {conditions} -printf '/{directory.name}/%P\\n'"
    return sorted(run_shell(script, directory).splitlines())


def list_paths(cluster, *arguments):
    return sorted(cluster.run(*arguments).stdout.splitlines())


def test_find_and_purge_select_what_find_does(cluster, mounts, tmp_path):
    create_tree(cluster, mounts[0], tmp_path, 1100)
    top = f"/{mounts[0].name}"
    for options, conditions in [
        ([], ""),
        (["--type", "d"], "-type d"),
        (["--unread-for", "30 Days", "--user", 7001], "-atime +29 -uid 7001"),
        (["--unmodified-for", "4w", "--group", 7002], "-mtime +27 -gid 7002"),
        (["--min-size", "1k", "--max-size", "1KiB"], "-type f -size 1024c"),
    ]:
        expected = run_find(conditions, mounts[1])
        assert expected and list_paths(cluster, "find", top, *options) == expected, options

    everything, expected = run_find("", mounts[1]), run_find("-atime +29 -size +0c", mounts[1])
    purge = ["purge", top, "--unread-for", "30d", "--min-size", 1]
    assert list_paths(cluster, *purge, "--dry-run") == expected
    assert run_find("", mounts[1]) == everything
    assert list_paths(cluster, *purge) == expected
    assert run_find("", mounts[1]) == sorted(set(everything) - set(expected))
    owned_count = len(run_find("-uid 7001", mounts[1]))
    assert any(row.split()[::4] == ["7001", str(owned_count)] for row in list_paths(cluster, "quota", "list"))


def test_purge_keeps_files_that_are_in_use_and_follows_no_symlink(cluster, mounts):
    run_shell("mkdir -p p/empty kept; touch kept/f; ln -s ../kept p/link", mounts[0])
    run_shell("touch -d 2001-01-01 p/extracted p/open", mounts[0])  # As tar does; the change time is now.
    assert cluster.run("purge", f"/{mounts[0].name}/p", "--unused-for", "1h").stdout == ""
    wait_until(lambda: "extracted" in cluster.run("find", f"/{mounts[0].name}", "--unused-for", "1s").stdout)
    with (mounts[0] / "p/open").open("a"):
        result = cluster.run("purge", f"/{mounts[0].name}/p", "--user", "root", "--quiet")
    assert (result.stdout, "skipped 1 " in result.stderr) == ("", True)
    assert run_shell("ls p kept", mounts[1]).split() == ["kept:", "f", "p:", "empty", "open"]


def test_find_uses_the_size_of_a_file_that_is_being_written(cluster, mounts):
    name = "growing\nfile"
    with (mounts[0] / name).open("wb", 0) as file:
        file.write(bytes(5000))
        find = ["find", f"/{mounts[0].name}", "--null"]
        assert cluster.run(*find, "--max-size", 4999).stdout == ""
        assert cluster.run(*find, "--min-size", 5000).stdout == f"/{mounts[0].name}/{name}\0"
        assert " 5000 " in cluster.run(*find, "--long").stdout


def test_user_finds_and_purges_only_what_permissions_allow(site, tmp_path):  # noqa: F811
    with mount_cluster(site, tmp_path / "mount") as root:
        script = f"""mkdir -p t/private t/readable; chmod 1777 t; chmod 700 t/private
            touch t/{{mine,foreign,private/f,readable/f}}; chown {USER_ID} t/mine t/*/f"""
        run_shell(script, root)
    found = site.run_as(USER_ID, "find", "/t", "--type", "f")
    assert_refused(found, "/t/private: permission denied")
    assert sorted(found.stdout.split()) == ["/t/foreign", "/t/mine", "/t/readable/f"]
    purged = site.run_as(USER_ID, "purge", "/t", "--max-size", 0)
    assert_refused(purged, "3 entries could not be processed")
    assert purged.stdout == "/t/mine\n"
    assert list_paths(site, "find", "/t", "--type", "f") == ["/t/foreign", "/t/private/f", "/t/readable/f"]


@pytest.mark.parametrize(
    "arguments, expected_error",
    [
        (["purge", "/"], "give a condition"),
        (["purge", "", "--user", 0], "empty"),
        (["purge", "/", "--unused-for", "30"], "with the unit"),
        (["purge", "/", "--unused-for", "3m"], "with the unit"),
        (["purge", "/", "--unused-for", "999999w"], "at most 100 years"),
        (["find", "/missing"], "/missing"),
        (["find", "/", "--type", "x"], "--type"),
        (["find", "/", "--group", "no-such-group"], "no-such-group"),
    ],
)
def test_bad_input_names_its_cause(cluster, arguments, expected_error):
    assert_refused(cluster.run(*arguments, check=False), expected_error)


@pytest.mark.xfail(
    raises=KnownBugError, strict=True, reason="OTHER55: the kernel opens a FIFO without a request"
)
def test_purge_removes_closed_fifo(cluster, mounts):
    os.mkfifo(mounts[0] / "fifo")
    cluster.run("purge", f"/{mounts[0].name}", "--user", 0)
    names = os.listdir(mounts[0])
    check_result(names, [], is_known_bug=names == ["fifo"])

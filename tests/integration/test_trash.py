"""`fairfs trash`, with files that a mount or a command has removed."""
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from mount_support import run_shell
from test_archive import TREE_SCRIPT, describe_tree

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing owners needs root")

MIB = 1 << 20


def describe_without_directory_times(root):
    description = describe_tree(root)
    for name, entry in description.items():
        if (root / name).is_dir() and not (root / name).is_symlink():
            del entry["time"]
    return description


def list_trash(cluster, *arguments):
    return [line.split()[-1] for line in cluster.run("trash", "list", *arguments).stdout.splitlines()]


@pytest.fixture
def top(cluster, mounts):
    """The remote path of `mounts`, which keeps even new files."""
    cluster.run("trash", "set", f"/{mounts[0].name}", "--retention", "1h", "--min-age", "0")
    return f"/{mounts[0].name}"


@pytest.mark.parametrize("remover", ["mount", "rm", "purge"])
def test_old_tree_comes_back_by_default(cluster, mounts, remover):
    run_shell(TREE_SCRIPT, mounts[0])
    path = f"/{mounts[0].name}/tree"
    cluster.run("migrate", f"{path}/large")
    expected = describe_without_directory_times(mounts[1] / "tree")
    if remover == "mount":
        shutil.rmtree(mounts[0] / "tree")
    else:
        cluster.run(*(["rm", "-r"] if remover == "rm" else ["purge", "--unmodified-for", "1d"]), path)
    # `purge` skips the regular files whose handles the mount has kept.
    assert not (mounts[1] / "tree/plain/dangling").is_symlink()
    assert f"{path}/plain/dangling" in list_trash(cluster)
    cluster.run("trash", "restore", path)
    for mount in mounts:
        assert describe_without_directory_times(mount / "tree") == expected
    assert list_trash(cluster, path) == []


def test_new_file_is_not_kept_by_default(cluster, mounts):
    (mounts[0] / "checkpoint").write_text("state")
    (mounts[0] / "checkpoint").unlink()
    status, output = cluster.try_run("trash", "restore", f"/{mounts[0].name}/checkpoint")
    assert status == 1 and "nothing there" in output


def test_one_file_brings_back_only_its_directories(cluster, mounts, top):
    run_shell("mkdir -p a/b a/c && echo 1 > a/b/f && echo 2 > a/b/g && rm -r a", mounts[0])
    cluster.run("trash", "restore", f"{top}/a/b/f")
    assert sorted(path.name for path in (mounts[0] / "a").rglob("*")) == ["b", "f"]
    run_shell("rm -r a && mkdir a", mounts[0])
    cluster.run("trash", "restore", f"{top}/a/")
    assert run_shell("cat a/b/f a/b/g && ls a", mounts[1]) == "1\n2\nb\nc\n"


def test_restore_takes_the_latest_version_and_replaces_nothing(cluster, mounts, top):
    run_shell("echo 1 > f && echo 2 > new && mv new f && echo 3 > new && mv new f", mounts[0])
    status, output = cluster.try_run("trash", "restore", f"{top}/f")
    assert status == 1 and "paths exist" in output
    for version in "32":
        (mounts[0] / "f").rename(mounts[0] / version)
        cluster.run("trash", "restore", f"{top}/f")
    assert run_shell("cat f 2 3", mounts[1]) == "1\n2\n3\n"


def test_open_file_is_restored_with_its_later_writes(cluster, mounts, top):
    with open(mounts[0] / "log", "wb", 0) as file:
        (mounts[0] / "log").unlink()
        file.write(b"before ")
        cluster.run("trash", "restore", f"{top}/log")
        file.write(b"after")
        assert os.fstat(file.fileno()).st_nlink == 1
    assert [(mount / "log").read_text() for mount in mounts] == ["before after"] * 2


def test_empty_and_zero_retention_keep_nothing(cluster, mounts, top):
    run_shell("mkdir -p a/b scratch && touch a/b/f kept scratch/f && rm -r a kept", mounts[0])
    cluster.run("trash", "empty", f"{top}/a")
    cluster.run("trash", "set", f"{top}/scratch", "--retention", "0")
    assert cluster.run("trash", "get", f"{top}/scratch").stdout == "retention: 0s\nmin-age: 0s\n"
    (mounts[0] / "scratch/f").unlink()
    assert list_trash(cluster, top) == [f"{top}/kept"]


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["set", "/", "--retention", "soon"], "--retention"),
        (["set", "/"], "--retention"),
        (["set", "/missing", "--min-age", "1d"], "does not exist"),
        (["restore", ""], "empty"),
        (["list", "--within", "5"], "--within"),
    ],
)
def test_bad_input_is_refused(cluster, arguments, message):
    status, output = cluster.try_run("trash", *arguments)
    assert status != 0 and message in output


@pytest.mark.parametrize("layout", [[], ["--servers", "0,1"]], ids=["all-servers", "two-servers"])
def test_trash_gives_way_to_writes(start_cluster, tmp_path, layout):
    cluster = start_cluster("--servers", 2 + len(layout), "--etcd-members", 1, "--disk-size", "256MiB")
    cluster.run("trash", "set", "/", "--min-age", "0")
    cluster.run("layout", "set", "/", "--stripe-unit", "1MiB", *layout)
    data = os.urandom(120 * MIB)
    (tmp_path / "data").write_bytes(data)
    cluster.run("put", tmp_path / "data", "/old")
    cluster.run("rm", "/old")
    assert list_trash(cluster) == ["/old"]
    cluster.run("put", tmp_path / "data", "/new")
    assert cluster.read_file("/new") == data
    wait_until(lambda: list_trash(cluster) == [])


def test_sparse_files_do_not_delay_the_reclaim(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--etcd-members", 1, "--disk-size", "256MiB")
    cluster.run("trash", "set", "/", "--min-age", "0")
    (tmp_path / "sparse").mkdir()
    for index in range(60):
        with open(tmp_path / f"sparse/{index}", "wb") as file:
            file.truncate(16 * MIB)
    (tmp_path / "data").write_bytes(os.urandom(160 * MIB))
    for name in ("sparse", "data"):
        cluster.run("put", "-r", tmp_path / name, "/removed")
        cluster.run("rm", "-r", "/removed")
    cluster.run("put", tmp_path / "data", "/new", timeout_s=100)


def test_full_layout_leaves_the_trash_of_other_disks(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, "--etcd-members", 1, "--disk-size", "128MiB")
    cluster.run("trash", "set", "/", "--min-age", "0")
    for name, servers, size in [("other", "2,3", 4 * MIB), ("full", "0,1", 200 * MIB)]:
        cluster.run("mkdir", name)
        cluster.run("layout", "set", name, "--servers", servers)
        (tmp_path / name).write_bytes(os.urandom(size))
    cluster.run("put", tmp_path / "other", "/other/file")
    cluster.run("rm", "/other/file")
    with ThreadPoolExecutor() as pool:
        put = pool.submit(cluster.try_run, "put", tmp_path / "full", "/full/file", timeout_s=100)
        while not put.done():  # Steady removals must not withhold the error.
            cluster.run("mkdir", "/busy")
            cluster.run("rm", "/busy")
    status, output = put.result()
    assert status == 1 and "No space" in output
    assert list_trash(cluster, "/other") == ["/other/file"]

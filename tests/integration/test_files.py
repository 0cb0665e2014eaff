"""The file and job commands on a real local cluster."""
import filecmp
import os
import pwd
import pty
import random
import signal
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import BINARY, COMMAND_TIMEOUT_S, Cluster, wait_until

MIB = 1 << 20
HEADER_TREE = Path("/usr/include")


def write_random_file(path: Path, size: int, seed: int = 1) -> Path:
    generator = random.Random(seed)
    with path.open("wb") as output:
        for offset in range(0, size, MIB):
            output.write(generator.randbytes(min(MIB, size - offset)))
    return path


def describe_tree(root: Path) -> dict[Path, tuple[int, object]]:
    """Return the mode and the contents' hash or the symlink target of each entry."""
    entries: dict[Path, tuple[int, object]] = {}
    for directory, directory_names, file_names in os.walk(root):
        for path in (Path(directory, name) for name in directory_names + file_names):
            mode = path.lstat().st_mode
            contents = hash(path.read_bytes()) if stat.S_ISREG(mode) else None
            entries[path.relative_to(root)] = (mode, os.readlink(path) if stat.S_ISLNK(mode) else contents)
    return entries


def assert_remote_equals(cluster: Cluster, remote: str, expected: Path) -> None:
    copy = expected.with_name("copy")
    cluster.run("get", remote, copy)
    assert filecmp.cmp(expected, copy, shallow=False)
    copy.unlink()


def list_names(cluster: Cluster, remote: str) -> list[str]:
    return cluster.run("ls", remote).stdout.splitlines()


def test_files_survive_sigkill_of_all_daemons(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 4)
    large_file = write_random_file(tmp_path / "large", 300 * MIB + 7)
    cluster.run("put", large_file, "/large")
    cluster.run("put", "-r", HEADER_TREE, "/")
    assert_remote_equals(cluster, "/large", large_file)

    cluster.control("kill", "--server", "all")
    cluster.control("restart", "--server", "all")
    assert_remote_equals(cluster, "/large", large_file)
    cluster.run("get", "-r", "/include", tmp_path)
    assert describe_tree(tmp_path / "include") == describe_tree(HEADER_TREE)
    cluster.run("rm", "-r", "/include", "/large")
    assert list_names(cluster, "/") == []


def test_full_cluster_refuses_a_file_and_loses_nothing(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "128MiB")
    kept_file = write_random_file(tmp_path / "kept", 20 * MIB)
    cluster.run("put", kept_file, "/kept")
    large_file = write_random_file(tmp_path / "large", 200 * MIB, seed=2)
    result = cluster.run("put", large_file, "/kept", check=False)
    assert result.returncode == 1 and "No space left" in result.stderr
    assert list_names(cluster, "/") == ["kept"]
    assert_remote_equals(cluster, "/kept", kept_file)
    wait_until(lambda: cluster.run("put", kept_file, "/second", check=False).returncode == 0)


@pytest.mark.parametrize("size", [0, 1, MIB, 4 * MIB, 4 * MIB + 1])
def test_boundary_sizes(cluster: Cluster, tmp_path: Path, size: int) -> None:
    local = write_random_file(tmp_path / "file", size)
    cluster.run("put", local, "/boundary")
    assert f"size: {size}\n" in cluster.run("stat", "/boundary").stdout
    assert_remote_equals(cluster, "/boundary", local)


def test_put_follows_only_a_symlink_that_is_its_destination(cluster: Cluster, tmp_path: Path) -> None:
    tree = tmp_path / "tree"
    (tree / "data").mkdir(parents=True)
    (tree / "data/target").write_text("old")
    (tree / "data/relative").symlink_to("../data/target")
    (tree / "absolute").symlink_to("/put-links/data/relative")
    (tree / "dangling").symlink_to("missing")
    cluster.run("put", "-r", tree, "/put-links")
    source = tmp_path / "absolute"
    source.write_text("new")
    cluster.run("put", source, "/put-links/absolute")
    assert cluster.run("get", "/put-links/data/target", "-").stdout == "new"
    assert "absolute -> " in cluster.run("ls", "-l", "/put-links").stdout
    assert "dangling symlink" in cluster.run("put", source, "/put-links/dangling", check=False).stderr
    source.write_text("replacement")
    cluster.run("put", source, "/put-links")
    assert cluster.run("get", "/put-links/data/target", "-").stdout == "new"


def test_tree_keeps_modes_symlinks_and_unusual_names(cluster: Cluster, tmp_path: Path) -> None:
    source = tmp_path / "source"
    (source / "read-only/empty").mkdir(parents=True)
    for name, mode in [("read-only/script", 0o555), ("two\nlines \x1b", 0o600), ("n" * 255, 0o644)]:
        write_random_file(source / name, 100).chmod(mode)
    (source / "read-only").chmod(0o500)
    (source / "dangling").symlink_to("../missing")
    (source / "loop").symlink_to(".")
    cluster.run("put", "-r", source, "/tree")
    cluster.run("get", "-r", "/tree", tmp_path / "result")
    assert describe_tree(tmp_path / "result") == describe_tree(source)
    assert "two\\nlines \\x1b" in list_names(cluster, "/tree")
    assert "dangling -> ../missing" in cluster.run("ls", "-l", "/tree").stdout
    cluster.run("rm", "-r", "/tree/loop/")
    assert len(list_names(cluster, "/tree")) == 4


def test_sparse_file_stays_sparse(cluster: Cluster, tmp_path: Path) -> None:
    local = tmp_path / "sparse"
    with local.open("wb") as output:
        output.seek(50 * MIB)
        output.write(b"data")
        output.truncate(100 * MIB)
    cluster.run("put", local, "/sparse")
    cluster.run("get", "/sparse", tmp_path / "result")
    assert filecmp.cmp(local, tmp_path / "result", shallow=False)
    assert (tmp_path / "result").stat().st_blocks * 512 < 20 * MIB


def test_copy_of_sparse_file_skips_its_holes(cluster: Cluster, tmp_path: Path) -> None:
    size = 8 << 40  # Reading the holes would take hours.
    offsets = [0, 5 * MIB - 2, *(index << 36 for index in range(1, 71)), size - 3 * MIB]
    with (tmp_path / "sparse").open("wb", 0) as output:
        output.truncate(size)
        for offset in offsets:
            os.pwrite(output.fileno(), b"%16d" % offset, offset)
    cluster.run("put", tmp_path / "sparse", "/huge")
    cluster.run("get", "/huge", tmp_path / "result")
    cluster.run("rm", "/huge")
    with (tmp_path / "result").open("rb", 0) as result:
        assert result.seek(0, os.SEEK_END) == size
        assert [int(os.pread(result.fileno(), 16, offset)) for offset in offsets] == offsets
    (tmp_path / "result").unlink()


def test_tree_deeper_than_the_path_limit_is_removed(cluster: Cluster) -> None:
    chain = "/".join(["n" * 200] * 15)
    cluster.run("mkdir", "/deep")
    for _ in range(4):
        cluster.run("mkdir", "-p", f"/upper/{chain}")
        cluster.run("put", HEADER_TREE / "stdio.h", f"/upper/{chain}")
        cluster.run("mv", "/deep", f"/upper/{chain}")
        cluster.run("mv", "/upper", "/deep")
    cluster.run("rm", "-r", "/deep")
    assert "deep" not in cluster.run("ls").stdout.split()


def test_backup_replaces_only_an_earlier_backup(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("mkdir", "/after-first-backup")
    cluster.run("metadata", "backup", tmp_path / "backup")
    assert b"after-first-backup" in (tmp_path / "backup").read_bytes()
    (tmp_path / "notes").write_text("notes")
    refused = cluster.run("metadata", "backup", tmp_path / "notes", check=False)
    assert "not a metadata backup" in refused.stderr
    assert sorted(os.listdir(tmp_path)) == ["backup", "notes"] and (tmp_path / "notes").read_text() == "notes"


# With 8 bytes in a line: no chunk, exactly one, and more chunks than are in flight at once.
@pytest.mark.parametrize("line_count", [0, MIB // 2, 18 * MIB + 1])
def test_standard_input_and_output(cluster: Cluster, line_count: int) -> None:
    text = "".join(
        f"{start >> 10:07}\n" * min(1024, line_count - start) for start in range(0, line_count, 1024)
    )
    cluster.run("put", "/dev/stdin", "/piped", input=text)
    assert cluster.run("get", "/piped", "-").stdout == text


def test_tree_with_more_files_than_are_buffered_at_once(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "source").mkdir()
    names = [write_random_file(tmp_path / "source" / str(index), index * 1500).name for index in range(300)]
    cluster.run("put", "-r", tmp_path / "source", "/buffered")
    cluster.run("get", "-r", "/buffered", tmp_path / "copy")
    assert filecmp.cmpfiles(tmp_path / "source", tmp_path / "copy", names, shallow=False)[0] == names


def test_progress_appears_only_on_a_terminal(cluster: Cluster, tmp_path: Path) -> None:
    local = write_random_file(tmp_path / "file", MIB)
    assert cluster.run("put", local, "/progress").stderr == ""
    controller, terminal = pty.openpty()
    subprocess.run([BINARY, "put", local, "/progress"], env=cluster.environment, stderr=terminal, check=True)
    os.close(terminal)
    assert b"MiB" in os.read(controller, 65536)
    os.close(controller)


def test_interrupted_put_keeps_the_old_file(cluster: Cluster, tmp_path: Path) -> None:
    old_file = write_random_file(tmp_path / "old", 1000)
    cluster.run("mkdir", "/interrupted")
    cluster.run("put", old_file, "/interrupted/file")
    with subprocess.Popen(
        [BINARY, "put", "/dev/stdin", "/interrupted/file"], env=cluster.environment, stdin=subprocess.PIPE
    ) as process:
        wait_until(lambda: len(list_names(cluster, "/interrupted")) == 2)
        process.send_signal(signal.SIGINT)
        process.communicate(b"partial", timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 1
    assert list_names(cluster, "/interrupted") == ["file"]
    assert_remote_equals(cluster, "/interrupted/file", old_file)


def test_failed_get_keeps_the_old_file(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("put", write_random_file(tmp_path / "file", 2 * MIB), "/too-large")
    (tmp_path / "file").write_text("old")
    script = 'trap "" XFSZ; ulimit -f 100; exec "$@"'
    command = ["sh", "-c", script, "sh", BINARY, "get", "/too-large", "file"]
    result = subprocess.run(command, env=cluster.environment, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1 and "File too large" in result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["old"]


def test_mkdir_mv_and_rm(cluster: Cluster) -> None:
    cluster.run("mkdir", "-p", "/names/a/b/", "/names/a", "names/c")
    cluster.run("mv", "/names/a", "/names/c")
    cluster.run("mv", "/names/c/a/b", "/names/d")
    assert list_names(cluster, "/names") == ["c", "d"]
    assert "use -r" in cluster.run("rm", "/names/c", check=False).stderr
    cluster.run("rm", "-f", "/names/d", "/names/missing")
    assert list_names(cluster, "/names") == ["c"]


def test_job_layout_and_quota_settings(cluster: Cluster) -> None:
    cluster.run("job", "set", "ocean", "--weight", 20, "--limit", "2 GiB/s")
    cluster.run("job", "set", "ocean", "--reservation", "64m")
    row = next(line for line in cluster.run("job", "list").stdout.splitlines() if line.startswith("ocean"))
    assert row.split()[1] == "20" and "64" in row and "GiB/s" in row
    cluster.run("job", "remove", "ocean")
    assert "ocean" not in cluster.run("job", "list").stdout

    cluster.run("mkdir", "/narrow")
    cluster.run("layout", "set", "/narrow", "--stripe-unit", "128k", "--servers", "1,2")
    cluster.run("layout", "set", "/narrow", "--stripe-count", 1)
    cluster.run("put", HEADER_TREE / "stdio.h", "/narrow")
    assert "stripe count: 1\nservers: 1,2\n" in cluster.run("layout", "get", "/narrow/stdio.h").stdout

    cluster.run("quota", "set", 4321, "--files", 77)
    rows = [line.split() for line in cluster.run("quota", "list").stdout.splitlines()]
    assert [row[-2] for row in rows if row[0] == "4321"] == ["77"]
    assert {row[0]: row[-1] for row in rows}[str(os.geteuid())] == pwd.getpwuid(os.geteuid()).pw_name


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["get", "/missing", "copy"], "/missing"),
        (["get", "/", "copy"], "use -r"),
        (["put", "missing", "/copy"], "missing"),
        (["put", HEADER_TREE, "/copy"], "use -r"),
        (["put", HEADER_TREE / "stdio.h", "/missing/copy"], "/missing/copy"),
        (["put", HEADER_TREE / "stdio.h", "/missing/"], "not a directory"),
        (["put", HEADER_TREE / "stdio.h", ""], "empty"),
        (["mkdir", "/" + "n" * 256], "255"),
        (["mkdir", "/"], "exists"),
        (["ls", "/missing"], "/missing"),
        (["mv", "/missing", "/other"], "/missing"),
        (["rm", "-r", "/"], "root"),
        (["rm", "-r", ""], "empty"),
        (["job", "set", "job", "--weight", "0"], "weight"),
        (["job", "set", "job", "--weight", "-1"], "weight"),
        (["job", "set", "job", "--weight", "nan"], "weight"),
        (["job", "set", "job", "--weight", "heavy"], "heavy"),
        (["job", "set", "job", "--limit", "fast"], "fast"),
        (["job", "remove", "missing"], "missing"),
        (["layout", "set", "/", "--stripe-unit", "100k"], "102400"),
        (["layout", "set", "/", "--servers", "1,x"], "--servers"),
        (["quota", "set", "no-such-user", "--files", "1"], "no-such-user"),
    ],
)
def test_bad_input_names_its_cause(
    cluster: Cluster, tmp_path: Path, arguments: list[object], expected: str
) -> None:
    result = cluster.run(*arguments, check=False, cwd=tmp_path)
    assert result.returncode in (1, 2) and expected in result.stderr
    assert not list(tmp_path.iterdir())

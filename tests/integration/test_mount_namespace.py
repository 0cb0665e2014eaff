"""Directories and special files that are moved or removed while a mount's kernel refers to them."""
import contextlib
import ctypes
import errno
import os
import shutil
import stat
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, KnownBugError, check_result, wait_until
from mount_support import mount_cluster, pause_processes, run_shell, start_python
from test_mount_kernel_size import AT_EMPTY_PATH, AT_STATX_DONT_SYNC
from test_mount_races import get_outcome, repeat_in_threads

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402


@contextlib.contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def wait_for_kernel_function(process: subprocess.Popen[str], *names: str) -> None:
    wait_until(lambda: any(name in Path(f"/proc/{process.pid}/stack").read_text() for name in names))


@contextlib.contextmanager
def lock_kernel_inode(cluster: Cluster, directory: Path, scratch_directory: Path) -> Iterator[None]:
    """Hold the kernel's lock of `directory`, with a getdents into a page of a paused mount."""
    source = """
        import ctypes, mmap
        with open(sys.argv[2], "w+b") as file:
            file.truncate(4096)
            page = mmap.mmap(file.fileno(), 4096, mmap.MAP_PRIVATE)
            descriptor = os.open(sys.argv[1], os.O_RDONLY)
            print(flush=True)
            input()
            ctypes.CDLL(None).getdents64(descriptor, ctypes.byref(ctypes.c_char.from_buffer(page)), 4096) """
    with mount_cluster(cluster, scratch_directory) as root:
        page_path = root / f"{scratch_directory.parent.name}.page"
        reader = start_python(source, directory, page_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with reader:
            reader.stdout.readline()
            with pause_processes(find_mount_process(root)):
                print(file=reader.stdin, flush=True)
                wait_for_kernel_function(reader, "filldir64")
                yield


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
@pytest.mark.parametrize("call", ["os.rename('staging', 'output')", "os.rmdir('output')"])
def test_directory_survives_call_that_races_with_its_move(
    cluster: Cluster, mounts: list[Path], tmp_path: Path, call: str
) -> None:
    for name in ("output", "staging"):
        (mounts[0] / name).mkdir()
    (mounts[0] / "output/result").touch()
    with open_descriptor(mounts[1] / "output"):
        with lock_kernel_inode(cluster, mounts[1] / "output", tmp_path / "mount"):
            caller = start_python(call, cwd=mounts[1])
            wait_for_kernel_function(caller, "vfs_rename", "vfs_rmdir")
            os.rename(mounts[0] / "output", mounts[0] / "archive")
            (mounts[0] / "output").mkdir()
        assert caller.wait() == 0
        assert os.listdir(mounts[1] / "archive") == ["result"]


@pytest.mark.parametrize("remover_index", [0, 1])
def test_removed_fifo_keeps_attributes(mounts: list[Path], remover_index: int) -> None:
    os.mkfifo(mounts[0] / "fifo", 0o600)
    with open_descriptor(mounts[0] / "fifo", os.O_RDWR) as descriptor:
        os.unlink(mounts[remover_index] / "fifo")
        assert os.listdir(mounts[0]) == []
        status = os.fstat(descriptor)
        assert (status.st_mode, status.st_nlink) == (stat.S_IFIFO | 0o600, 0)
        os.fchmod(descriptor, 0o640)
        assert os.fstat(descriptor).st_mode == stat.S_IFIFO | 0o640


@pytest.mark.parametrize("remover_index", [0, 1])
def test_removed_directory_is_empty(mounts: list[Path], remover_index: int) -> None:
    (mounts[0] / "work").mkdir()
    (mounts[0] / "input").touch()
    with open_descriptor(mounts[0] / "work") as descriptor:
        os.rmdir(mounts[remover_index] / "work")
        assert os.listdir(descriptor) == []
        assert os.fstat(descriptor).st_nlink == 0
        for function in (os.stat, os.mkdir, os.unlink, os.mkfifo):
            assert get_outcome(lambda: function("child", dir_fd=descriptor)) == "ENOENT"
        assert get_outcome(lambda: os.open("child", os.O_CREAT, dir_fd=descriptor)) == "ENOENT"
        assert os.path.samestat(os.stat("../input", dir_fd=descriptor), os.stat(mounts[0] / "input"))


@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo])
def test_path_exists_while_another_client_replaces_it(mounts: list[Path], create) -> None:
    def replace_path(index: int) -> None:
        create(mounts[0] / str(index))
        os.rename(mounts[0] / str(index), mounts[0] / "path")

    replace_path(0)
    with repeat_in_threads(replace_path):
        outcomes = {get_outcome(function, mounts[1] / "path") for function in [os.stat, os.utime] * 150}
    assert outcomes == {"success"}


def test_parent_follows_move_on_other_mount(mounts: list[Path]) -> None:
    for name in ("running/job", "done"):
        (mounts[0] / name).mkdir(parents=True)
    with open_descriptor(mounts[1] / "running/job") as descriptor:
        os.rename(mounts[0] / "running/job", mounts[0] / "done/job")
        assert os.stat("..", dir_fd=descriptor).st_ino == os.stat(mounts[0] / "done").st_ino


def test_directory_moves_below_its_former_child(mounts: list[Path]) -> None:
    (mounts[0] / "run/output").mkdir(parents=True)
    with open_descriptor(mounts[1] / "run/output") as descriptor:
        os.rename(mounts[0] / "run/output", mounts[0] / "output")
        os.rename(mounts[0] / "run", mounts[0] / "output/run")
        assert os.stat("run", dir_fd=descriptor).st_ino == os.stat(mounts[0] / "output/run").st_ino


def test_directory_that_another_mount_has_moved_can_be_moved(mounts: list[Path]) -> None:
    """The rename itself holds the mutex that the kernel needs to move its old entry."""
    for name in ("first/job", "second", "third"):
        (mounts[1] / name).mkdir(parents=True)
    os.rename(mounts[0] / "first/job", mounts[0] / "second/job")
    os.rename(mounts[1] / "second/job", mounts[1] / "third/job")
    assert os.listdir(mounts[0] / "third") == ["job"]


def test_working_directory_that_another_mount_has_moved_can_be_moved(mounts: list[Path]) -> None:
    for name in ("first/job", "second", "third"):
        (mounts[1] / name).mkdir(parents=True)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=mounts[1] / "first/job") as process:
        os.rename(mounts[0] / "first/job", mounts[0] / "second/job")
        os.rename(mounts[1] / "second/job", mounts[1] / "third/job")
        assert os.readlink(f"/proc/{process.pid}/cwd") == str(mounts[1] / "third/job")


def test_getcwd_succeeds_during_lookup_of_new_path(mounts: list[Path]) -> None:
    for name in ("first/job", "second"):
        (mounts[1] / name).mkdir(parents=True)
    source = """
        import select
        print(flush=True)
        while not select.select([0], [], [], 0)[0]:
            os.getcwd() """
    with start_python(
        source, cwd=mounts[1] / "first/job", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        process.stdout.readline()
        for old_path, new_path in [("first/job", "second/job"), ("second/job", "first/job")] * 15:
            os.rename(mounts[0] / old_path, mounts[0] / new_path)
            os.stat(mounts[1] / new_path)
    assert process.returncode == 0


@pytest.mark.parametrize("changer_index", [0, 1])
def test_setxattr_after_chmod_does_not_wait_for_timeout(mounts: list[Path], changer_index: int) -> None:
    """The timeout of 1 s would delay every call, so the minimum duration does not depend on the load."""
    durations_s = []
    with open_descriptor(mounts[0] / "data", os.O_WRONLY | os.O_CREAT) as descriptor:
        for mode in [0o600, 0o640] * 4:
            os.chmod(mounts[changer_index] / "data", mode)
            start_time = time.monotonic()
            os.setxattr(descriptor, "user.checksum", b"1")
            durations_s.append(time.monotonic() - start_time)
            assert stat.S_IMODE(os.fstat(descriptor).st_mode) == mode
    assert min(durations_s) < 1


def test_permission_check_follows_chmod_while_file_is_written(mounts: list[Path]) -> None:
    """With 8 writers the kernel's size is unbounded, and it discards each getattr reply."""
    (mounts[0] / "data").write_bytes(bytes(8 << 16))
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open_descriptor(mounts[0] / "data", os.O_WRONLY)) for _ in range(8)]
        stack.enter_context(repeat_in_threads(lambda index: os.pwrite(files[index], b"x", index << 16), 8))
        for mode in [0o4755, 0o644] * 15:
            os.chmod(mounts[1] / "data", mode)
            assert os.access(mounts[0] / "data", os.X_OK) == (mode != 0o644)
            assert stat.S_IMODE(os.stat(mounts[1] / "data").st_mode) == mode


def test_getcwd_follows_rename_in_background(mounts: list[Path]) -> None:
    """A lease can end early, and the mount then gets no notice, so this takes the first of several rounds."""
    def follows_rename(name: str) -> bool:
        (mounts[1] / name / "old").mkdir(parents=True)
        time.sleep(0.2)
        with contextlib.chdir(mounts[0] / name / "old"):
            (mounts[1] / name / "old").rename(mounts[1] / name / "new")
            deadline = time.monotonic() + 2
            while (path := os.getcwd()).endswith("old") and time.monotonic() < deadline:
                time.sleep(0.01)
        assert path in (f"{mounts[0]}/{name}/old", f"{mounts[0]}/{name}/new")
        return path.endswith("new")

    assert any(follows_rename(str(index)) for index in range(10))


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="WRONG24: getcwd sends no request to the mount")
def test_getcwd_follows_rename_without_other_call(mounts: list[Path]) -> None:
    """The mount's background lookup can precede one getcwd, but hardly all 50."""
    for index in range(50):
        (mounts[0] / f"old{index}").mkdir()
        with contextlib.chdir(mounts[1] / f"old{index}"):
            (mounts[0] / f"old{index}").rename(mounts[0] / f"new{index}")
            path = os.getcwd()
        check_result(path, f"{mounts[1]}/new{index}", is_known_bug=path == f"{mounts[1]}/old{index}")


@pytest.mark.xfail(strict=True, reason="WRONG28: no handle keeps a regular file that is only bind-mounted")
def test_bind_mounted_file_survives_its_removal(mounts: list[Path], tmp_path: Path) -> None:
    (mounts[0] / "file").write_text("data")
    (tmp_path / "bound").touch()
    script = f"unshare --mount sh -c 'mount --bind file {tmp_path}/bound && rm file && cat {tmp_path}/bound'"
    assert run_shell(script, mounts[0]) == "data"


@pytest.mark.parametrize("change", [
    lambda path: path.write_bytes(b""),
    lambda path: os.truncate(path, 0),
    lambda path: os.close(os.open(path, os.O_WRONLY)),
])
def test_running_program_cannot_be_written_on_other_mount(mounts: list[Path], change) -> None:
    for _ in range(20):
        shutil.copy("/bin/cat", mounts[0] / "cat")
        with subprocess.Popen([mounts[1] / "cat"], stdin=subprocess.PIPE) as program:
            with pytest.raises(OSError) as failure:
                change(mounts[0] / "cat")
        assert (failure.value.errno, program.returncode) == (errno.ETXTBSY, 0)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
def test_moved_directory_is_found_during_another_rename(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    for name in ("running/job", "done", "source/entry", "locked"):
        (mounts[0] / name).mkdir(parents=True)
    with open_descriptor(mounts[1] / "running/job"):
        with lock_kernel_inode(cluster, mounts[1] / "locked", tmp_path / "mount"):
            renamer = start_python("os.rename('source/entry', 'locked/entry')", cwd=mounts[1])
            wait_for_kernel_function(renamer, "lock_rename", "lock_two_directories")
            os.rename(mounts[0] / "running/job", mounts[0] / "done/job")
            caller = start_python("os.stat('done/job')", cwd=mounts[1])
            with contextlib.suppress(subprocess.TimeoutExpired):
                caller.wait(timeout=5)
        assert (renamer.wait(), caller.wait()) == (0, 0)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
@pytest.mark.parametrize("rename_duration_s", [5, 30])
def test_parent_follows_move_during_another_rename(
    cluster: Cluster, mounts: list[Path], tmp_path: Path, rename_duration_s: int
) -> None:
    for name in ("running/job", "done/marker", "source/entry", "locked"):
        (mounts[0] / name).mkdir(parents=True)
    with open_descriptor(mounts[1] / "running/job") as descriptor:
        with lock_kernel_inode(cluster, mounts[1] / "locked", tmp_path / "mount"):
            renamer = start_python("os.rename('source/entry', 'locked/entry')", cwd=mounts[1])
            wait_for_kernel_function(renamer, "lock_rename", "lock_two_directories")
            os.rename(mounts[0] / "running/job", mounts[0] / "done/job")
            caller = start_python(f"os.stat('../marker', dir_fd={descriptor})", pass_fds=[descriptor])
            with contextlib.suppress(subprocess.TimeoutExpired):
                caller.wait(timeout=rename_duration_s)
        assert (renamer.wait(), caller.wait()) == (0, 0)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
def test_moved_directory_can_be_moved_after_stat_of_its_old_name(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    """The other rename keeps the kernel's entry in its old parent during the stat."""
    for name in ("first/job", "second", "third", "source/entry", "locked"):
        (mounts[0] / name).mkdir(parents=True)
    with open_descriptor(mounts[1] / "first/job"):
        with lock_kernel_inode(cluster, mounts[1] / "locked", tmp_path / "mount"):
            renamer = start_python("os.rename('source/entry', 'locked/entry')", cwd=mounts[1])
            wait_for_kernel_function(renamer, "lock_rename", "lock_two_directories")
            os.rename(mounts[0] / "first/job", mounts[0] / "second/job")
            assert start_python("assert not os.path.exists('first/job')", cwd=mounts[1]).wait() == 0
            time.sleep(1)  # The agent's lookups of the new path time out.
        assert renamer.wait() == 0
        os.rename(mounts[1] / "second/job", mounts[1] / "third/job")
    assert os.listdir(mounts[0] / "third") == ["job"]


@pytest.mark.parametrize("is_target_empty", [True, False])
def test_rename_of_two_moved_directories(mounts: list[Path], is_target_empty: bool) -> None:
    target = "old/target" if is_target_empty else "old/target/kept"
    for name in ("old/source/entry", target, "first", "second"):
        (mounts[0] / name).mkdir(parents=True)
    os.rename(mounts[1] / "old/source", mounts[1] / "first/source")
    os.rename(mounts[1] / "old/target", mounts[1] / "second/target")
    with contextlib.nullcontext() if is_target_empty else pytest.raises(OSError, match="not empty"):
        os.rename(mounts[0] / "first/source", mounts[0] / "second/target")
    for mount in mounts:
        assert os.listdir(mount / "second/target") == ["entry" if is_target_empty else "kept"]
        assert os.listdir(mount / "first") == ([] if is_target_empty else ["source"])


@pytest.mark.parametrize(("parent_name", "new_name"), [("first", "job"), (".", "renamed")])
def test_parent_follows_own_rename_after_stat_and_remote_move(
    mounts: list[Path], parent_name: str, new_name: str
) -> None:
    """The thread's last lookup before the rename has found the source under its old name."""
    for name in ("job", "first", "second"):
        (mounts[0] / name).mkdir()
    with (
        open_descriptor(mounts[1] / "job") as job,
        open_descriptor(mounts[1] / parent_name) as parent,
        open_descriptor(mounts[1] / "second") as second,
    ):
        (mounts[1] / "job").stat()
        os.rename(mounts[0] / "job", mounts[0] / parent_name / new_name)
        time.sleep(0.2)  # The kernel's cached attributes expire.
        os.rename(new_name, "job", src_dir_fd=parent, dst_dir_fd=second)
        time.sleep(0.5)  # The agent's lookup of the path from before the rename ends.
        assert os.stat("..", dir_fd=job).st_ino == (mounts[0] / "second").stat().st_ino
        os.rename(mounts[1] / "second/job", mounts[1] / "first/job")
        assert os.stat("..", dir_fd=job).st_ino == (mounts[0] / "first").stat().st_ino


def test_parents_follow_exchange_of_two_moved_directories(mounts: list[Path]) -> None:
    at_fdcwd, rename_exchange = -100, 2
    for name in ("first", "second", "live", "staging"):
        (mounts[0] / name).mkdir()
    with open_descriptor(mounts[1] / "first") as first, open_descriptor(mounts[1] / "second") as second:
        os.rename(mounts[0] / "first", mounts[0] / "live/first")
        os.rename(mounts[0] / "second", mounts[0] / "staging/second")
        source, destination = bytes(mounts[1] / "live/first"), bytes(mounts[1] / "staging/second")
        assert ctypes.CDLL(None).renameat2(at_fdcwd, source, at_fdcwd, destination, rename_exchange) == 0
        time.sleep(0.5)  # The agent's lookup of the path from before the exchange ends.
        assert os.stat("..", dir_fd=first).st_ino == (mounts[0] / "staging").stat().st_ino
        assert os.stat("..", dir_fd=second).st_ino == (mounts[0] / "live").stat().st_ino


def test_parent_follows_move_into_replacement_of_nested_sibling(mounts: list[Path]) -> None:
    for name in ("job", "current"):
        (mounts[0] / name).mkdir()
    with open_descriptor(mounts[1] / "job") as job, open_descriptor(mounts[1] / "current"):
        os.rename(mounts[0] / "current", mounts[0] / "job/previous")
        (mounts[0] / "current").mkdir()
        os.rename(mounts[0] / "job", mounts[0] / "current/job")
        assert os.stat("..", dir_fd=job).st_ino == (mounts[0] / "current").stat().st_ino


@pytest.mark.parametrize("is_rename", [True, False])
def test_reuse_of_vacated_name_does_not_wait_for_timeout(mounts: list[Path], is_rename: bool) -> None:
    """The timeout of 1 s would delay every call, so the minimum duration does not depend on the load."""
    durations_s = []
    (mounts[0] / "current").mkdir()
    for index in range(5):
        (mounts[0] / f"new{index}").mkdir()
        with open_descriptor(mounts[0] / "current") as descriptor:
            os.rename(mounts[1] / "current", mounts[1] / f"old{index}")
            start_time = time.monotonic()
            if is_rename:
                os.rename(mounts[0] / f"new{index}", mounts[0] / "current")
            else:
                (mounts[0] / "current").mkdir()
            durations_s.append(time.monotonic() - start_time)
            wait_until(lambda: os.readlink(f"/proc/self/fd/{descriptor}") == str(mounts[0] / f"old{index}"))
    assert min(durations_s) < 1


def test_program_that_another_mount_is_writing_cannot_start(mounts: list[Path]) -> None:
    shutil.copy("/bin/true", mounts[0] / "true")
    for _ in range(20):
        with open_descriptor(mounts[0] / "true", os.O_WRONLY), pytest.raises(OSError, match="Text file busy"):
            subprocess.run([mounts[1] / "true"])
        subprocess.run([mounts[1] / "true"], check=True)


@pytest.mark.parametrize(
    "call",
    [
        "fairfs.Client().open(sys.argv[1], 'r+').truncate(1 << 20)",
        pytest.param(
            "os.truncate('cat', 1 << 20)",
            marks=pytest.mark.xfail(
                raises=KnownBugError, strict=False, reason="OTHER8: a mount checks a path only beforehand"
            ),
        ),
    ],
    ids=["library", "mount"],
)
def test_start_and_truncation_exclude_each_other(cluster: Cluster, mounts: list[Path], call: str) -> None:
    environment = {"FAIRFS_LIBRARY": str(BINARY.parents[1] / "lib/libfairfs.so"), **cluster.environment}
    environment["PYTHONPATH"] = str(REPOSITORY / "python")
    options = {"cwd": mounts[0], "env": environment, "stdout": subprocess.PIPE}
    shutil.copy("/bin/cat", mounts[0] / "cat")
    with mount_cluster(cluster, cluster.directory / "third") as root, contextlib.ExitStack() as stack:
        for directory in (mounts[1], root / mounts[0].name):
            # If this process had the file open, each `exec` of a child would wait for the paused mount.
            source = "file = open('cat', 'rb'); file.read(); print(flush=True); sys.stdin.read()"
            reader = start_python(source, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(reader).stdout.readline()
        # The check waits for the paused mount, after the other one has answered.
        with pause_processes(find_mount_process(root)):
            source = f"import fairfs; print(flush=True); {call}"
            truncator = stack.enter_context(start_python(source, f"/{mounts[0].name}/cat", **options))
            truncator.stdout.readline()
            time.sleep(0.5)
            try:
                stack.enter_context(subprocess.Popen([mounts[1] / "cat"], stdin=subprocess.PIPE))
            except OSError as error:
                assert error.errno == errno.ETXTBSY
                return
            # On a loaded machine, the whole truncation can precede the start.
            size_at_start = (mounts[1] / "cat").stat().st_size
        truncator.wait(timeout=60)
        size = (mounts[1] / "cat").stat().st_size
        check_result(size, size_at_start, is_known_bug=size == 1 << 20)


def test_start_and_open_for_writing_exclude_each_other(mounts: list[Path]) -> None:
    shutil.copy("/bin/cat", mounts[0] / "cat")
    source = """
        import time
        print(flush=True)
        time.sleep(float(input()))
        descriptor = os.open("cat", os.O_WRONLY)
        print(flush=True)
        sys.stdin.read() """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    for index in range(50):
        with start_python(source, cwd=mounts[0], **pipes) as writer, contextlib.suppress(OSError):
            writer.stdout.readline()
            print(index / 20_000, file=writer.stdin, flush=True)
            with subprocess.Popen([mounts[1] / "cat"], stdin=subprocess.PIPE):
                assert writer.stdout.readline() == ""


@pytest.mark.parametrize("is_source", [True, False])
@pytest.mark.parametrize("delay_s", [0.1, 0])
def test_rename_with_former_ancestor(mounts: list[Path], is_source: bool, delay_s: float) -> None:
    (mounts[0] / "old/run/output/results").mkdir(parents=True)
    with open_descriptor(mounts[0] / "old/run/output") as descriptor:
        os.fstat(descriptor)
        os.rename(mounts[1] / "old/run", mounts[1] / "run")
        time.sleep(delay_s)  # The kernel's attributes of `descriptor` expire.
        if is_source:
            os.rename(mounts[0] / "old", "old", dst_dir_fd=descriptor)
        else:
            os.rename("results", mounts[0] / "old", src_dir_fd=descriptor)


@pytest.mark.parametrize(
    "create",
    [os.mkfifo, lambda path: os.symlink("target", path), lambda path: os.symlink(os.devnull, path)],
)
def test_open_succeeds_beside_creation_of_another_type(mounts: list[Path], create) -> None:
    (mounts[0] / "target").touch()
    with ThreadPoolExecutor(1) as executor:
        for index in range(200):
            creation = executor.submit(get_outcome, create, mounts[1] / str(index))
            time.sleep(index % 10 / 10_000)
            os.close(os.open(mounts[0] / str(index), os.O_RDWR | os.O_CREAT))
            creation.result()


@pytest.mark.parametrize("is_parent_cached", [False, True])
def test_grandparent_follows_move_into_renamed_directory(mounts: list[Path], is_parent_cached: bool) -> None:
    """With `is_parent_cached`, the thread sends no request between its lookups of `old` and `new`."""
    for name in ("old", "job", "archive"):
        (mounts[0] / name).mkdir()
    with (
        open_descriptor(mounts[1]) as parent,
        open_descriptor(mounts[1] / "old"),
        open_descriptor(mounts[1] / "job") as job,
        ThreadPoolExecutor(1) as executor,
    ):
        os.close(os.open("old", os.O_PATH, dir_fd=parent))
        os.rename(mounts[0] / "old", mounts[0] / "new")
        if is_parent_cached:
            time.sleep(1.5)  # The mount may lease the changed directory again.
            executor.submit(lambda: [os.stat(".", dir_fd=parent) for _ in range(10)]).result()
        os.rename("job", "new/job", src_dir_fd=parent, dst_dir_fd=parent)
        os.rename(mounts[0] / "new", mounts[0] / "archive/new")
        assert os.stat("../..", dir_fd=job).st_ino == (mounts[0] / "archive").stat().st_ino


def test_racing_moves_of_directory_give_no_estale(mounts: list[Path]) -> None:
    def move_directory(root: Path) -> set[str]:
        moves = [(root / f"{index % 3}/job", root / f"{(index + 1) % 3}/job") for index in range(900)]
        return {get_outcome(os.rename, *move) for move in moves}

    for name in ("0/job", "1", "2"):
        (mounts[0] / name).mkdir(parents=True)
    with ThreadPoolExecutor(len(mounts)) as executor:
        assert set().union(*executor.map(move_directory, mounts)) - {"ENOENT"} == {"success"}


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
def test_parent_follows_move_into_locked_directory(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    for name in ("running/job", "done/marker"):
        (mounts[0] / name).mkdir(parents=True)
    with open_descriptor(mounts[1] / "running/job") as descriptor:
        with lock_kernel_inode(cluster, mounts[1] / "done", tmp_path / "mount"):
            creator = start_python("os.mkdir('done/new')", cwd=mounts[1])
            wait_for_kernel_function(creator, "filename_create")
            os.rename(mounts[0] / "running/job", mounts[0] / "done/job")
            source = f"os.stat('../marker', dir_fd={descriptor})"
            caller = start_python(source, pass_fds=[descriptor], stderr=subprocess.PIPE)
            with contextlib.suppress(subprocess.TimeoutExpired):
                caller.wait(timeout=10)
        assert creator.wait(timeout=120) == 0
        error_output = caller.communicate(timeout=120)[1]
        assert caller.returncode == 0, error_output


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"), reason="reads kernel stacks")
@pytest.mark.parametrize("create", [os.mkdir, os.mkfifo, lambda path: os.symlink("target", path)])
@pytest.mark.parametrize("new_path", ["done/job", "done/done", "done/./done", "done/link/done"])
def test_creation_at_moved_directory_gives_eexist_during_another_rename(
    cluster: Cluster, mounts: list[Path], tmp_path: Path, create, new_path: str
) -> None:
    for name in ("running/job", "done", "source/entry", "locked"):
        (mounts[0] / name).mkdir(parents=True)
    (mounts[0] / "done/link").symlink_to(".")
    with open_descriptor(mounts[1] / "running/job"):
        with lock_kernel_inode(cluster, mounts[1] / "locked", tmp_path / "mount"):
            renamer = start_python("os.rename('source/entry', 'locked/entry')", cwd=mounts[1])
            wait_for_kernel_function(renamer, "lock_rename", "lock_two_directories")
            os.rename(mounts[0] / "running/job", mounts[0] / new_path)
            outcome = get_outcome(create, f"{mounts[1]}/{new_path}")
        assert (renamer.wait(), outcome) == (0, "EEXIST")


def get_cached_link_count(descriptor: int) -> int:
    result = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, result) == 0
    return int(struct.unpack_from("16xI", result)[0])


@pytest.mark.parametrize("is_replaced", [False, True], ids=["unlink", "rename"])
def test_written_file_can_be_linked_after_removal_of_remote_link(
    mounts: list[Path], is_replaced: bool
) -> None:
    """Each write makes the kernel discard the replies that it overlaps. A failing one is the fastest."""
    source = """
        import contextlib
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        print(flush=True)
        while True:
            with contextlib.suppress(OSError):
                os.pwrite(descriptor, b"x", 1 << 61)"""
    local, remote = mounts
    (local / "f").touch()
    writer = start_python(source, local / "f", stdout=subprocess.PIPE)
    with writer, open_descriptor(local / "f", os.O_PATH) as descriptor:
        try:
            writer.stdout.readline()
            for _ in range(100):
                os.link(remote / "f", remote / "second")
                if is_replaced:
                    (local / "new").touch()
                    (local / "new").rename(local / "second")
                (local / "second").unlink()
                # With fs.protected_hardlinks=0, link uses this count without a request.
                assert get_cached_link_count(descriptor) != 0
                os.link(local / "f", local / "third")
                (local / "third").unlink()
        finally:
            writer.kill()
    assert (local / "f").stat().st_nlink == 1


@pytest.mark.parametrize("inner_name", ["model", "inner"])
@pytest.mark.parametrize(
    "command",
    [
        "link model/main bin/model",
        "link model/model/main bin/model",
        "link current/main nested/model",
        "link file current/model",
        "mkdir current/model",
        "mkdir nested/model",
        "mkdir current/build/model",
        "mkfifo current/model",
    ],
)
def test_creation_passes_moved_directory_of_the_same_name(
    mounts: list[Path], tmp_path: Path, command: str, inner_name: str
) -> None:
    """The result and the tree must equal those on a local file system."""
    setup = """
        mkdir -p bin old/{model/build,inner}
        touch file old/{model,inner}/main
        ln -s model current
        ln -s model/model nested"""
    outputs = []
    for local, remote in (mounts, (tmp_path, tmp_path)):
        run_shell(setup, local)
        os.rename(remote / "old/model", remote / "model")
        os.rename(remote / "old/inner", remote / "model" / inner_name)
        outputs.append(run_shell(f"{command} 2>&1 || true; find . -printf '%p %y\\n' | sort", local))
    assert outputs[0] == outputs[1]

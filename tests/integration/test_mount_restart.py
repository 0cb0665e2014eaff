"""`fairfs remount` replaces the program of a mount while its files stay open."""
import contextlib
import fcntl
import mmap
import os
import resource
import shutil
import signal
import stat
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, list_processes, run_fairfs, wait_until
from mount_support import pause_processes, start_python

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402

NOBODY = 65534


@contextlib.contextmanager
def mount_with_program(cluster: Cluster, program: Path, directory: Path) -> Iterator[Path]:
    directory.mkdir()
    subprocess.run([program, "mount", directory], env=cluster.environment, check=True)
    try:
        yield directory
    finally:
        cluster.run("umount", "--force", directory, check=False)


def install_program(path: Path) -> None:
    path.unlink(missing_ok=True)
    shutil.copy(BINARY, path)


def test_mount_continues_if_its_state_exceeds_file_size_limit(cluster: Cluster, tmp_path: Path) -> None:
    with mount_with_program(cluster, BINARY, tmp_path / "mount") as root:
        resource.prlimit(find_mount_process(root), resource.RLIMIT_FSIZE, (10, 10))
        result = run_fairfs("remount", root, check=False)
        assert result.returncode == 1 and "RLIMIT_FSIZE" in result.stderr
        assert (root / "limited").write_bytes(bytes(100)) == 100


def test_upgrade_keeps_descriptors_and_survives_bad_program(cluster: Cluster, tmp_path: Path) -> None:
    program = tmp_path / "fairfs"
    install_program(program)
    with mount_with_program(cluster, program, tmp_path / "mount") as root:
        pid = find_mount_process(root)
        with open(root / "upgraded", "w+b", 0) as file:
            program.unlink()
            program.write_text("#!/bin/sh\necho incompatible\nexit 1\n")
            program.chmod(0o755)
            result = run_fairfs("remount", root, check=False)
            assert result.returncode == 1 and "incompatible" in result.stderr
            file.write(b"old")
            install_program(program)
            run_fairfs("remount", root)
            assert os.path.samefile(f"/proc/{pid}/exe", program)
            file.write(b"new")
            assert os.pread(file.fileno(), 10, 0) == b"oldnew"
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not list_processes(root))
        assert not os.path.ismount(root) and os.listdir(root) == []


def test_removed_fifo_keeps_attributes_across_restart(mounts: list[Path]) -> None:
    os.mkfifo(mounts[0] / "fifo", 0o600)
    with open(mounts[0] / "fifo", "r+b", 0) as fifo:
        os.unlink(mounts[0] / "fifo")
        run_fairfs("remount", mounts[0].parent)
        status = os.fstat(fifo.fileno())
        assert (status.st_mode, status.st_nlink) == (stat.S_IFIFO | 0o600, 0)


def test_unlinked_file_buffered_data_and_dirty_page_survive(mounts: list[Path]) -> None:
    for name in ("unlinked", "buffered", "mapped"):
        (mounts[0] / name).write_bytes(b"....")
    os.setxattr(mounts[0] / "buffered", "user.fairfs.write_behind", b"1MiB")
    with contextlib.ExitStack() as stack:
        unlinked, buffered, mapped = (
            stack.enter_context(open(mounts[0] / name, "r+b", 0))
            for name in ("unlinked", "buffered", "mapped")
        )
        (mounts[1] / "unlinked").unlink()
        buffered.write(b"buffered")
        mapping = stack.enter_context(mmap.mmap(mapped.fileno(), 0))
        mapping[0] = ord("a")
        run_fairfs("remount", mounts[0].parent)
        with open(mounts[1] / "mapped", "r+b", 0) as writer:
            os.pwrite(writer.fileno(), b"b", 1)
        assert mapping[:] == b"ab.."
        unlinked.write(b"u")
        assert os.pread(unlinked.fileno(), 10, 0) == b"u..."
    assert (mounts[1] / "buffered").read_bytes() == b"buffered"
    assert (mounts[1] / "mapped").read_bytes() == b"ab.."


def test_held_and_awaited_locks_survive(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "w+b") as first, open(mounts[1] / "f", "r+b") as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        waiter = start_python(
            """
            import fcntl
            file = open(sys.argv[1], "r+b")
            print(flush=True)
            fcntl.flock(file, fcntl.LOCK_EX)""",
            mounts[0] / "f",
            stdout=subprocess.PIPE,
        )
        waiter.stdout.readline()
        time.sleep(0.2)
        run_fairfs("remount", mounts[0].parent)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert waiter.poll() is None
        first.close()
        assert waiter.wait(timeout=60) == 0
        fcntl.flock(second, fcntl.LOCK_EX)


def test_each_call_takes_effect_once_during_restarts(mounts: list[Path]) -> None:
    has_ended = threading.Event()

    def append_records() -> None:
        count = 0
        with open(mounts[0] / "log", "ab", 0) as file:
            while not has_ended.is_set():
                file.write(b"%08d" % count)
                count += 1
        assert (mounts[1] / "log").read_bytes() == b"".join(b"%08d" % index for index in range(count))

    def change_names() -> None:
        while not has_ended.is_set():
            (mounts[0] / "directory").mkdir()
            (mounts[0] / "directory/f").touch(exist_ok=False)
            (mounts[0] / "directory/f").rename(mounts[0] / "directory/g")
            assert (mounts[0] / "directory/g").read_bytes() == b""
            shutil.rmtree(mounts[0] / "directory")

    (mounts[0] / "counters").write_bytes(bytes(16))
    counters = [
        start_python(
            """
            import mmap, select
            mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
            counters, count = memoryview(mapping).cast("Q"), 0
            print(flush=True)
            while not select.select([sys.stdin], [], [], 0)[0]:
                assert counters[int(sys.argv[2])] == count
                counters[int(sys.argv[2])] = count = count + 1
                mapping.flush()""",
            root / "counters",
            index,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for index, root in enumerate(mounts)
    ]
    with ThreadPoolExecutor() as pool:
        results = [pool.submit(append_records), pool.submit(change_names)]
        try:
            for counter in counters:
                counter.stdout.readline()
            for _ in range(4):
                time.sleep(0.2)
                run_fairfs("remount", mounts[0].parent)
        finally:
            has_ended.set()
            for counter in counters:
                counter.communicate()
    assert [result.result() for result in results] == [None, None]
    assert [counter.returncode for counter in counters] == [0, 0]
    for name in ("log", "counters"):
        (mounts[1] / name).unlink()


def test_parallel_writers_get_each_reply_during_restarts(mounts: list[Path]) -> None:
    """A busy mount leaves the replies to such writes to its I/O threads."""
    writer_count, slot_count, piece_size = 16, 8, 128 << 10
    has_ended = threading.Event()

    def write_pieces(rank: int, descriptor: int) -> int:
        count = 0
        while count % slot_count != 0 or count == 0 or not has_ended.is_set():
            offset = (count % slot_count * writer_count + rank) * piece_size
            piece = bytes([count // slot_count % 256]) * piece_size
            assert os.pwrite(descriptor, piece, offset) == piece_size
            count += 1
        return (count - 1) // slot_count % 256

    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(mounts[0] / "pieces", "wb", 0)) for _ in range(writer_count)]
        with ThreadPoolExecutor(writer_count) as pool:
            results = [pool.submit(write_pieces, rank, file.fileno()) for rank, file in enumerate(files)]
            try:
                for _ in range(3):
                    time.sleep(0.3)
                    run_fairfs("remount", mounts[0].parent)
            finally:
                has_ended.set()
    row = b"".join(bytes([result.result()]) * piece_size for result in results)
    assert (mounts[1] / "pieces").read_bytes() == row * slot_count
    (mounts[1] / "pieces").unlink()


def test_mount_continues_if_a_write_does_not_end(cluster: Cluster, mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file, ThreadPoolExecutor() as pool:
        with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
            write = pool.submit(file.write, b"data")
            time.sleep(0.5)
            result = run_fairfs("remount", mounts[0].parent, check=False)
        assert result.returncode == 1 and "did not end" in result.stderr
        assert write.result() == 4
    assert (mounts[1] / "f").read_bytes() == b"data"


def test_only_owner_restarts_and_only_at_mount_point(mounts: list[Path]) -> None:
    result = run_fairfs("remount", mounts[0], check=False)
    assert result.returncode == 1 and "is not the mount point" in result.stderr
    with BINARY.open("rb") as program:
        result = subprocess.run(
            [f"/proc/self/fd/{program.fileno()}", "remount", "."],
            cwd=mounts[0].parent,
            user=NOBODY,
            pass_fds=[program.fileno()],
            capture_output=True,
            text=True,
        )
    assert result.returncode == 1 and "only uid 0" in result.stderr


def test_upgrade_follows_changed_symlink(cluster: Cluster, tmp_path: Path) -> None:
    link = tmp_path / "fairfs"
    link.symlink_to(BINARY)
    with mount_with_program(cluster, link, tmp_path / "mount") as root:
        pid = find_mount_process(root)
        for name in ("second", "third"):
            install_program(tmp_path / name)
            link.unlink()
            link.symlink_to(name)
            run_fairfs("remount", root)
            assert os.path.samefile(f"/proc/{pid}/exe", tmp_path / name)

"""The calls that use the kernel's size of a file without a request to the mount."""
import contextlib
import ctypes
import errno
import fcntl
import os
import resource
import struct
import subprocess
import sys
import termios
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, KnownBugError, wait_until, wait_until_repeatable
from mount_support import pause_processes, start_python
from test_mount_caches import count_requests

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import call_aio, find_mount_process  # noqa: E402

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
CROWD_SIZE = 8


def get_cached_size(descriptor: int) -> int:
    result = ctypes.create_string_buffer(256)
    assert (
        ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, result) == 0
    )
    return int(struct.unpack_from("40xQ", result)[0])


def get_size_from_fionread(descriptor: int) -> int:
    count = struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]
    return int(count) + os.lseek(descriptor, 0, os.SEEK_CUR)


def append_with_call_flag(descriptor: int) -> None:
    os.pwritev(descriptor, [b"+"], -1, os.RWF_APPEND)


def append_with_descriptor_flag(descriptor: int) -> None:
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    os.write(descriptor, b"+")


@contextlib.contextmanager
def limit_file_size(byte_count: int) -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.mark.parametrize("get_size", [get_cached_size, get_size_from_fionread])
@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("is_opened_first", [False, True])
def test_size_follows_other_writer(
    mounts: list[Path], get_size: Callable[[int], int], writer_index: int, is_opened_first: bool
) -> None:
    paths = [mounts[0] / "f", mounts[writer_index] / "f"]
    paths[0].touch()
    step = 1 if is_opened_first else -1
    with contextlib.ExitStack() as stack:
        file, writer = [stack.enter_context(open(path, "r+b", 0)) for path in paths[::step]][::step]
        for size in range(1, 10):
            os.pwrite((writer if size % 3 else file).fileno(), b"x", size - 1)
            assert get_size(file.fileno()) == size


@pytest.mark.parametrize("append", [append_with_call_flag, append_with_descriptor_flag])
@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("size_limit", [resource.RLIM_INFINITY, 1 << 40], ids=["unlimited", "limited"])
def test_append_beside_other_writer_sets_real_position(
    mounts: list[Path], append: Callable[[int], None], writer_index: int, size_limit: int
) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file, open(mounts[writer_index] / "f", "r+b", 0) as writer:
        for offset in range(0, 6, 2):
            os.pwrite(writer.fileno(), b"x", offset)
            with limit_file_size(size_limit):
                append(file.fileno())
            assert file.tell() == offset + 2
    assert (mounts[1] / "f").read_bytes() == b"x+" * 3


@pytest.mark.parametrize("writer_index", [0, 1])
def test_append_flag_beside_crowd_sets_real_position(mounts: list[Path], writer_index: int) -> None:
    """Python repeats a call that fails with EINTR."""
    with open(mounts[0] / "f", "w+b", 0) as file, contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open(mounts[writer_index] / "f", "r+b", 0)) for _ in range(CROWD_SIZE)]
        for index, writer in enumerate(writers):
            os.pwrite(writer.fileno(), b"x", 2 * index)
            append_with_call_flag(file.fileno())
            assert file.tell() == 2 * index + 2
    assert (mounts[1] / "f").read_bytes() == b"x+" * CROWD_SIZE


def test_asynchronous_appends_of_two_mounts_lose_nothing(mounts: list[Path]) -> None:
    """The mount cannot read the flags of these writes, so it refuses one that collides with another.

    The first write beside another writer makes the size unbounded, and the offset then shows each append.
    """
    source = """
        import ctypes
        sys.path.insert(0, sys.argv[3])
        from read_paths import call_aio
        descriptor, count, refusal_count = os.open(sys.argv[1], os.O_RDWR), 0, 0
        record = ctypes.create_string_buffer(sys.argv[2].encode(), 1)
        print(flush=True)
        input()
        while count < 30:
            try:
                count += call_aio(1, descriptor, record, 0, os.RWF_APPEND)
            except BlockingIOError:
                refusal_count += 1
                assert refusal_count <= 2"""
    (mounts[0] / "f").touch()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    writers = [
        start_python(source, root / "f", index, REPOSITORY / "tests/audit", **pipes)
        for index, root in enumerate(mounts)
    ]
    for writer in writers:
        writer.stdout.readline()
    for writer in writers:
        print(file=writer.stdin, flush=True)
    assert [writer.wait() for writer in writers] == [0, 0]
    assert sorted((mounts[0] / "f").read_bytes()) == sorted(b"01" * 30)


def test_failed_asynchronous_write_truncates_nothing(mounts: list[Path]) -> None:
    """The kernel's truncation to its own size would show in the modification time."""
    with open(mounts[0] / "f", "w+b", 0) as file:
        file.write(b"data")
        os.utime(file.fileno(), (1, 1))
        with pytest.raises(OSError) as failure:
            call_aio(1, file.fileno(), ctypes.create_string_buffer(1), 1 << 61)
        assert failure.value.errno == errno.EFBIG and os.fstat(file.fileno()).st_mtime == 1
        file.truncate(2)
    assert (mounts[1] / "f").read_bytes() == b"da"


@pytest.mark.parametrize("writer_count", [2, CROWD_SIZE])
def test_extending_writes_run_in_parallel(cluster: Cluster, mounts: list[Path], writer_count: int) -> None:
    """With write-behind a write needs no server, so it ends unless it waits for the other's inode lock.

    Fewer writers than a crowd first have to wait for each other once.
    """
    buffered_writer = start_python(
        """
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        print(flush=True)
        for line in sys.stdin:
            os.pwrite(descriptor, b"b", int(line))
            print(flush=True)""",
        mounts[0] / "f",
        env={"FAIRFS_WRITE_BEHIND": "1MiB"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    buffered_writer.stdout.readline()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        files = [stack.enter_context(open(mounts[0] / "f", "r+b", 0)) for _ in range(writer_count - 1)]
        size, is_parallel = 0, False
        for timeout_s in [20] if writer_count == CROWD_SIZE else [0.5, 1, 2, 4, 20]:
            with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
                blocked_write = pool.submit(os.pwrite, files[0].fileno(), b"a", size)
                time.sleep(0.2)
                print(size + 1, file=buffered_writer.stdin, flush=True)
                buffered_write = pool.submit(buffered_writer.stdout.readline)
                is_parallel = bool(wait([buffered_write], timeout_s).done) and not blocked_write.done()
            wait([blocked_write, buffered_write])
            size += 2
            if is_parallel:
                break
        assert is_parallel
        buffered_writer.communicate()
        assert buffered_writer.returncode == 0
        assert os.fstat(files[0].fileno()).st_size == files[0].seek(0, os.SEEK_END) == size
    assert (mounts[1] / "f").read_bytes() == b"ab" * (size // 2)


def test_parallel_writers_on_two_mounts_send_no_notices_until_they_pause(mounts: list[Path]) -> None:
    def write_batch(descriptor: int, offset: int) -> None:
        for _ in range(50):
            os.pwrite(descriptor, b"x", offset)

    def is_batch_free_of_notices() -> bool:
        with count_requests(mounts[0]) as counts:
            list(pool.map(write_batch, [first.fileno(), second.fileno()], [0, 1]))
        return counts["metadata"] < 10

    with open(mounts[0] / "f", "w+b", 0) as first, open(mounts[1] / "f", "r+b", 0) as second:
        with ThreadPoolExecutor() as pool:
            wait_until_repeatable(is_batch_free_of_notices)
        wait_until(lambda: get_cached_size(first.fileno()) == get_cached_size(second.fileno()) == 2)


@pytest.mark.parametrize("writer_index", [0, 1])
def test_size_is_real_again_after_crowd_has_closed(mounts: list[Path], writer_index: int) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file:
        with contextlib.ExitStack() as stack:
            for _ in range(CROWD_SIZE):
                stack.enter_context(open(mounts[writer_index] / "f", "r+b", 0)).write(b"data")
        wait_until(lambda: get_cached_size(file.fileno()) == 4)


def get_position_after_append(descriptor: int) -> int:
    append_with_descriptor_flag(descriptor)
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def append_without_retry(descriptor: int) -> int:
    data = ctypes.create_string_buffer(1)
    vector = (ctypes.c_size_t * 2)(ctypes.addressof(data), 1)
    libc = ctypes.CDLL(None, use_errno=True)
    count = int(libc.pwritev2(descriptor, vector, 1, ctypes.c_long(-1), os.RWF_APPEND))
    assert count == 1 or ctypes.get_errno() == errno.EINTR
    return count


@pytest.mark.xfail(
    raises=KnownBugError, reason="WRONG20: the kernel uses its unbounded size without a request", strict=False
)
@pytest.mark.parametrize(
    "call, expected", [(get_size_from_fionread, 4), (get_position_after_append, 5), (append_without_retry, 1)]
)
def test_call_beside_crowd_uses_real_size(
    mounts: list[Path], call: Callable[[int], int], expected: int
) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file, contextlib.ExitStack() as stack:
        writers = [stack.enter_context(open(mounts[0] / "f", "r+b", 0)) for _ in range(CROWD_SIZE)]
        writers[0].write(b"data")
        result = call(file.fileno())
    if result != expected:  # FIONREAD truncates the size to 32 bits, so the bug can give any value.
        raise KnownBugError(f"expected {expected}, got {result}")


def test_size_is_real_again_after_lease_has_expired(mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(b"old")
    with open(mounts[0] / "f", "rb", 0) as file:
        with pause_processes(find_mount_process(mounts[0].parent)):
            (mounts[1] / "f").write_bytes(b"newer")
        wait_until(lambda: get_cached_size(file.fileno()) == 5)


def test_open_follows_chmod_of_busy_process_without_scheduler_statistics(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    """In its own mount namespace, the process has an empty schedstat, as without CONFIG_SCHED_INFO."""
    source = """if True:
        import os, signal, subprocess, sys
        program, root, path = sys.argv[1:]
        subprocess.run(["mount", "--bind", os.devnull, f"/proc/{os.getpid()}/schedstat"], check=True)
        subprocess.run([program, "mount", root], check=True)
        try:
            command = ["timeout", "-sKILL", "20", "sh", "-c", 'read line; exec cat "$0"', path]
            reader = subprocess.Popen(command, stdin=subprocess.PIPE)
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
            os.chmod(path, 0o600)
            reader.stdin.close()
            while not signal.sigpending():  # Unlike waitpid, this keeps the thread runnable.
                pass
        finally:
            subprocess.run([program, "umount", "--force", root])
        sys.exit(reader.wait())"""
    (mounts[0] / "f").write_bytes(b"data")
    root = tmp_path / "mount"
    root.mkdir()
    command = ["unshare", "--mount", sys.executable, "-c", source, BINARY, root, root / mounts[0].name / "f"]
    assert subprocess.run(command, env=cluster.environment, timeout=120).returncode == 0

"""Cached data and sizes of a mount when a call is overtaken by another call or by the end of a lease."""
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, KnownBugError, check_result, wait_until
from mount_support import (
    mount_cluster, open_as, pause_processes, run_shell, start_orphan_python, start_python
)
from test_mount_kernel_size import get_cached_size

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import (  # noqa: E402
    READ_PATHS,
    call_aio,
    call_io_uring_read,
    find_mount_process,
)

MIB = 1 << 20


@pytest.fixture(scope="module")
def third_root(cluster: Cluster) -> Iterator[Path]:
    with mount_cluster(cluster, cluster.directory / "c") as root:
        yield root


@contextlib.contextmanager
def pause_lease_holder(root: Path, path: Path) -> Iterator[None]:
    """Delay the replies to changes of `path`, by pausing the mount `root` while it has the contents lease."""
    with open(root / path.parent.name / path.name, "rb", 0) as file:
        file.seek(0, os.SEEK_END)
        path.chmod(
            0o664
        )  # Ends the inode lease, whose notice would also delay lookups.
        time.sleep(1.5)
        with pause_processes(find_mount_process(root)):
            yield


def pause_storage(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    return pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4)))


def send_file(descriptor: int) -> bytes:
    """Return the result of one sendfile, which uses the kernel's size and pages."""
    with open(os.memfd_create("copy"), "rb", 0) as copy:
        return os.pread(
            copy.fileno(), os.sendfile(copy.fileno(), descriptor, 0, MIB), 0
        )


def test_data_cached_after_open_ends_with_last_close(mounts: list[Path]) -> None:
    """Version 2 is read while its inode gets no lease, so no handle is kept with the data."""
    for number, delay_s in [(1, 1.5), (2, 0), (3, 1.5)]:
        data = str(number) * (MIB + number)
        (mounts[0] / "f").write_text(data)
        time.sleep(delay_s)
        output = run_shell("cat f", mounts[1])
        assert (set(output), len(output)) == (set(data), len(data))
        time.sleep(1.5 - delay_s)


def test_open_that_is_overtaken_by_close_follows_later_writes(
    mounts: list[Path], third_root: Path
) -> None:
    (mounts[1] / "f").write_bytes(b"old")
    with ThreadPoolExecutor() as pool, pause_lease_holder(third_root, mounts[1] / "f"):
        pending_open = pool.submit(open, mounts[0] / "f", "r+b", 0)
        time.sleep(0.2)
        os.close(os.open(mounts[0] / "f", os.O_RDONLY))
        time.sleep(0.3)
    with pending_open.result() as file:
        time.sleep(2)  # The next poll carries the release.
        with open(mounts[1] / "f", "r+b", 0) as writer:
            writer.write(b"newer")
        assert file.seek(0, os.SEEK_END) == 5


def test_write_back_of_last_page_keeps_later_writes(mounts: list[Path]) -> None:
    record, record_count = b"P" * 64, 600
    (mounts[1] / "f").write_bytes(record)
    source = """
        import ctypes, itertools
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        descriptor, size = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
        address = libc.mmap(None, size, 3, 1, descriptor, 0)
        mapping, end = (ctypes.c_ubyte * size).from_address(address), 0
        print(flush=True)
        os.set_blocking(0, False)
        for value in itertools.cycle(range(1, 256)):
            for line in sys.stdin.readlines():
                end = int(line)
            mapping[max(end - 64, 0)] = value
            assert libc.msync(ctypes.c_void_p(address), size, 4) == 0
            if end == size:
                break"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_python(source, mounts[0] / "f", 64 * record_count, **pipes) as mapper:
        mapper.stdout.readline()
        with open(mounts[1] / "f", "r+b", 0) as writer:
            for index in range(1, record_count):
                os.pwrite(writer.fileno(), record, 64 * index)
                print(64 * (index + 1), file=mapper.stdin, flush=True)
    assert mapper.returncode == 0
    data = (mounts[1] / "f").read_bytes()
    assert [
        index
        for index in range(record_count)
        if data[64 * index + 1 :][:63] != record[1:]
    ] == []


@pytest.mark.parametrize(
    "change_size, final_size",
    [
        pytest.param(
            lambda descriptor: os.pwrite(descriptor, b"a", 9999), 5000, id="pwrite"
        ),
        pytest.param(
            lambda descriptor: os.posix_fallocate(descriptor, 0, 9999),
            5000,
            id="fallocate-shrunk",
        ),
        pytest.param(
            lambda descriptor: os.posix_fallocate(descriptor, 0, 5000),
            9999,
            id="fallocate-grown",
        ),
        pytest.param(
            lambda descriptor: os.ftruncate(descriptor, 5000), 9999, id="ftruncate"
        ),
    ],
)
def test_size_change_that_is_overtaken_by_truncation_leaves_real_size(
    mounts: list[Path],
    third_root: Path,
    change_size: Callable[[int], object],
    final_size: int,
) -> None:
    (mounts[0] / "f").write_bytes(b"x")
    with open(mounts[0] / "f", "r+b", 0) as first, open(
        mounts[1] / "f", "r+b", 0
    ) as second:
        with ThreadPoolExecutor() as pool, pause_lease_holder(
            third_root, mounts[1] / "f"
        ):
            calls = [pool.submit(change_size, first.fileno())]
            time.sleep(0.2)
            calls.append(pool.submit(os.ftruncate, second.fileno(), final_size))
            time.sleep(1.4)
        for call in calls:
            call.result()
        data = os.pread(second.fileno(), MIB, 0)
        assert len(send_file(first.fileno())) == first.seek(0, os.SEEK_END) == len(data)


def test_size_does_not_go_back_during_own_truncation(
    cluster: Cluster, mounts: list[Path], third_root: Path
) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file:
        file.write(bytes(2000))
        os.fsync(file.fileno())
        with ThreadPoolExecutor() as pool, open(
            third_root / mounts[0].name / "f", "rb", 0
        ) as holder:
            holder.seek(0, os.SEEK_END)
            (mounts[0] / "f").chmod(0o664)
            time.sleep(1.5)
            with pause_processes(find_mount_process(third_root)):
                pool.submit(file.truncate, 1000)
                wait_until(lambda: (mounts[1] / "f").stat().st_size == 1000)
                assert os.fstat(file.fileno()).st_size == 1000


def test_write_of_other_mount_during_fallocate_changes_size(mounts: list[Path]) -> None:
    """The kernel ignores the sizes in replies while a fallocate is in progress."""

    def allocate_until(event: threading.Event) -> None:
        while not event.is_set():
            os.posix_fallocate(file.fileno(), 0, 100)

    (mounts[0] / "f").write_bytes(b"x" * 1000)
    with open(mounts[0] / "f", "r+b", 0) as file, open(
        mounts[1] / "f", "r+b", 0
    ) as writer:
        for size in range(2000, 7000, 1000):
            written_event = threading.Event()
            with ThreadPoolExecutor() as pool:
                pool.submit(allocate_until, written_event)
                os.pwrite(writer.fileno(), b"x" * 1000, size - 1000)
                written_event.set()
            assert len(send_file(file.fileno())) == size


def test_open_during_close_of_writer_has_real_size(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """The notice of the close makes the kernel ignore the size in the reply to the permission check."""
    with open(mounts[0] / "f", "wb", 0) as writer, ThreadPoolExecutor() as pool:
        writer.write(b"x" * 5000)
        time.sleep(1.5)
        with pause_storage(cluster):
            pending_open = pool.submit(os.open, mounts[1] / "f", os.O_RDONLY)
            time.sleep(0.3)
            writer.close()
            time.sleep(0.3)
    data = send_file(pending_open.result())
    os.close(pending_open.result())
    assert len(data) == 5000


def test_splice_that_spans_two_leases_returns_no_zeros(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """A probe of the first size would wait for the last page, and zero it after the file has grown."""

    def splice_file(descriptor: int) -> bytes:
        read_end, write_end = os.pipe()
        with open(read_end, "rb", 0) as pipe, open(write_end, "wb", 0):
            os.splice(descriptor, write_end, MIB, offset_src=0)
            time.sleep(0.2)  # The pipe refers to the pages.
            return pipe.read(MIB)

    names = [str(index) for index in range(16)]
    for name in names:
        (mounts[0] / name).write_bytes(b"a" * 1000)
    reader_pid = find_mount_process(mounts[1].parent)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(names)) as pool:
        descriptors = [
            stack.enter_context(open(mounts[1] / name, "rb", 0)).fileno()
            for name in names
        ]
        with contextlib.ExitStack() as second_pause:
            with pause_storage(cluster):
                with pause_processes(reader_pid):
                    wait_until(
                        lambda: all(
                            get_cached_size(number) == 1 << 62 for number in descriptors
                        )
                    )
                    results = pool.map(splice_file, descriptors)
                    time.sleep(0.2)
                time.sleep(1)
                second_pause.enter_context(pause_processes(reader_pid))
            for name in names:
                with open(mounts[0] / name, "ab", 0) as writer:
                    writer.write(b"b" * 1000)
        assert set(results) <= {b"a" * 1000, b"a" * 1000 + b"b" * 1000}
        assert set(map(send_file, descriptors)) == {b"a" * 1000 + b"b" * 1000}


@pytest.mark.parametrize("is_lease_expired", [False, True])
def test_dirty_page_does_not_undo_truncation(
    mounts: list[Path], is_lease_expired: bool
) -> None:
    (mounts[0] / "f").write_bytes(b"o" * MIB)
    with open(mounts[0] / "f", "r+b") as file, mmap.mmap(file.fileno(), MIB) as mapping:
        mapping[:5] = mapping[MIB - 5 :] = b"dirty"
        with pause_processes(
            *[find_mount_process(mounts[0].parent)] * is_lease_expired
        ):
            os.truncate(mounts[1] / "f", 3)
        mapping.flush()
        assert (mounts[1] / "f").stat().st_size == 3
        assert (mounts[1] / "f").read_bytes() == b"dir"


def test_page_fault_ends_after_lease_has_expired_during_truncation(
    mounts: list[Path],
) -> None:
    """The paused agent delays the probe of the smaller size until the lease has expired."""
    source = """
        import mmap
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        mapping.madvise(mmap.MADV_RANDOM)
        print(mapping[0], flush=True)
        input()
        print(mapping[1 << 18], flush=True)"""
    (mounts[0] / "f").write_bytes(b"x" * MIB)
    mount_pid = find_mount_process(mounts[0].parent)
    children = Path(f"/proc/{mount_pid}/task/{mount_pid}/children").read_text().split()
    agent_pids = [
        int(pid)
        for pid in children
        if "mount-agent" in Path(f"/proc/{pid}/cmdline").read_text()
    ]
    assert agent_pids
    mapper = start_python(
        source, mounts[0] / "f", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert mapper.stdout.readline() == "120\n"
    with pause_processes(*agent_pids):
        os.truncate(mounts[1] / "f", MIB // 2)
        time.sleep(3)
        print(file=mapper.stdin, flush=True)
        time.sleep(0.5)
    try:
        assert mapper.communicate(timeout=60)[0] == "120\n"
    finally:
        mapper.kill()


def test_append_flag_is_not_buffered(cluster: Cluster, mounts: list[Path]) -> None:
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        print(flush=True)
        input()
        os.pwritev(descriptor, [b"line"], 0, os.RWF_APPEND)
        print(flush=True)"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_python(
        source, mounts[0] / "f", env={"FAIRFS_WRITE_BEHIND": "1MiB"}, **pipes
    ) as writer:
        writer.stdout.readline()
        with ThreadPoolExecutor() as pool, pause_storage(cluster):
            print(file=writer.stdin, flush=True)
            returned_line = pool.submit(writer.stdout.readline)
            time.sleep(1)
            assert not returned_line.done()
    assert (mounts[1] / "f").read_bytes() == b"line"


@pytest.mark.parametrize("checks_capabilities", [False, True])
def test_asynchronous_write_that_fails_in_kernel_truncates_nothing(
    mounts: list[Path], checks_capabilities: bool
) -> None:
    """The mount sees no write, only the kernel's truncation, which would show in the modification time."""
    with open(mounts[0] / "f", "w+b", 0) as file:
        file.write(b"data")
        os.utime(file.fileno(), (1, 1))
        if checks_capabilities:
            with contextlib.suppress(OSError):
                os.getxattr(file.fileno(), "security.capability")
        with pytest.raises(OSError) as failure:
            call_aio(1, file.fileno(), (ctypes.c_char * 1).from_address(4096), 4)
        assert (
            failure.value.errno == errno.EFAULT
            and os.fstat(file.fileno()).st_mtime == 1
        )
        file.truncate(4)
        assert os.fstat(file.fileno()).st_mtime != 1


def test_asynchronous_overwrite_of_former_end_succeeds(mounts: list[Path]) -> None:
    """With 8 writable descriptors the size becomes unbounded, and offset 0 is the previous size."""
    for name in "fgh":
        with contextlib.ExitStack() as stack:
            files = [
                stack.enter_context(open(mounts[0] / name, "w+b", 0)) for _ in range(8)
            ]
            for data in [b"1" * 4096, b"2" * 4096]:
                assert (
                    call_aio(
                        1, files[0].fileno(), ctypes.create_string_buffer(data, 4096), 0
                    )
                    == 4096
                )
        assert (mounts[1] / name).read_bytes() == b"2" * 4096


def test_open_beside_appender_drops_pages_from_before_expiry(
    mounts: list[Path],
) -> None:
    """The agent does not watch a file whose only descriptor appends."""

    def send_path() -> bytes:
        with open(mounts[0] / "f", "rb", 0) as file:
            return send_file(file.fileno())

    (mounts[1] / "f").write_bytes(b"old")
    time.sleep(1.5)
    with open(mounts[0] / "f", "ab", 0):
        assert send_path() == b"old"
        time.sleep(0.5)  # The release of the reader is asynchronous.
        with pause_processes(find_mount_process(mounts[0].parent)), open(
            mounts[1] / "f", "r+b", 0
        ) as writer:
            writer.write(b"newer")
        time.sleep(1)
        assert send_path() == b"newer"


@pytest.mark.parametrize("offset", [1 << 62, (1 << 63) - 3])
def test_write_past_size_limit_fails(mounts: list[Path], offset: int) -> None:
    (mounts[0] / "f").write_bytes(b"hello")
    with open(mounts[0] / "f", "r+b", 0) as file, pytest.raises(OSError) as failure:
        os.pwrite(file.fileno(), b"XY", offset)
    assert (
        failure.value.errno == errno.EFBIG
        and (mounts[1] / "f").read_bytes() == b"hello"
    )


def open_locally(paths: list[Path]) -> None:
    os.close(os.open(paths[0], os.O_RDONLY))


def open_remotely_for_writing(paths: list[Path]) -> None:
    os.close(os.open(paths[1], os.O_WRONLY))


def expire_lease(paths: list[Path]) -> None:
    with pause_processes(find_mount_process(paths[0].parents[1])):
        time.sleep(3)


def map_locally(paths: list[Path]) -> None:
    with open(paths[0], "rb") as file:
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()


@pytest.mark.parametrize(
    "use_file, source_index",
    [
        (open_locally, 0),
        (map_locally, 0),
        (open_remotely_for_writing, 0),
        (expire_lease, 0),
        (map_locally, 1),
        (expire_lease, 1),
    ],
)
def test_read_into_mapping_reaches_file(
    cluster: Cluster,
    mounts: list[Path],
    use_file: Callable[[list[Path]], None],
    source_index: int,
) -> None:
    """The kernel pins the pages of the buffer, and the data must reach the file even if they are dropped."""
    data = read_into_dropped_mapping(cluster, mounts, use_file, mounts[source_index])
    assert (data.count(b"n"), data.count(b"o")) == (8192, 8192)


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="LOSS8: the source cannot find the buffer")
@pytest.mark.skipif(os.geteuid() != 0, reason="drops a capability")
def test_read_from_other_file_system_into_mapping_reaches_file(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    """A mount that may not trace the reader behaves as any other file system."""
    root = tmp_path / "mount"
    root.mkdir()
    command = ["setpriv", "--bounding-set", "-sys_ptrace", BINARY, "mount", root]
    try:
        subprocess.run(command, env=cluster.environment, check=True, timeout=120)
        data = read_into_dropped_mapping(cluster, mounts, map_locally, root / mounts[0].name)
    finally:
        cluster.run("umount", "--force", root, check=False)
    check_result(data.count(b"n"), 8192, is_known_bug=data == b"o" * 16384)


def read_into_dropped_mapping(
    cluster: Cluster, mounts: list[Path], use_file: Callable[[list[Path]], None], source_directory: Path
) -> bytes:
    """Return the mapped file's data after a read during which `use_file` has run."""
    (mounts[1] / "input").write_bytes(b"n" * 8192)
    (mounts[1] / "f").write_bytes(b"o" * 16384)
    with open(mounts[0] / "f", "r+b") as file, open(source_directory / "input", "rb", 0) as source:
        with mmap.mmap(file.fileno(), 16384) as mapping, memoryview(mapping) as view:
            assert mapping[:] == b"o" * 16384
            with ThreadPoolExecutor() as pool, pause_storage(cluster):
                pool.submit(lambda: source.readinto(view[:8192]))
                time.sleep(0.3)
                pool.submit(use_file, [root / "f" for root in mounts])
                time.sleep(0.5)
            mapping.flush()
    return (mounts[1] / "f").read_bytes()


def read_vectored(descriptor: int, view: memoryview) -> int:
    return os.readv(
        descriptor, [view[:100], view[100:100], view[100:5000], view[5000:]]
    )


def read_vectored_at_offset(descriptor: int, view: memoryview) -> int:
    """The first buffer is ordinary memory."""
    return os.preadv(descriptor, [bytearray(50), view[4000:], view[:4000]], 0) - 50


def read_with_aio(descriptor: int, view: memoryview) -> int:
    return call_aio(0, descriptor, (ctypes.c_char * len(view)).from_buffer(view), 0)


def read_with_io_uring(descriptor: int, view: memoryview) -> int:
    if "io_uring" not in READ_PATHS:
        pytest.skip("io_uring is not permitted")
    return call_io_uring_read(
        descriptor, (ctypes.c_char * len(view)).from_buffer(view), 0
    )


@pytest.mark.parametrize(
    "read_into",
    [
        read_vectored,
        read_vectored_at_offset,
        read_with_aio,
        read_with_io_uring,
    ],
)
def test_vectored_or_asynchronous_read_into_mapping_reaches_file(
    cluster: Cluster, mounts: list[Path], read_into: Callable[[int, memoryview], int]
) -> None:
    data = os.urandom(9000)
    (mounts[1] / "input").write_bytes(data)
    (mounts[1] / "f").write_bytes(b"o" * 16384)
    with open(mounts[0] / "f", "r+b") as file, open(
        mounts[0] / "input", "rb", 0
    ) as source:
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
        with mmap.mmap(file.fileno(), 16384) as mapping, memoryview(mapping) as view:
            assert mapping[:] == b"o" * 16384
            with ThreadPoolExecutor() as pool, pause_storage(cluster):
                pending_read = pool.submit(
                    lambda: read_into(source.fileno(), view[7:8199])
                )
                time.sleep(0.3)
                pool.submit(map_locally, [mounts[0] / "f"])
                time.sleep(0.5)
            assert pending_read.result() == 8192
            mapping.flush()
    expected = (
        data[4242:8242] + data[50:4242]
        if read_into is read_vectored_at_offset
        else data[:8192]
    )
    assert (mounts[1] / "f").read_bytes() == (b"o" * 7 + expected).ljust(16384, b"o")


def test_read_into_mapping_that_is_pinned_slowly_reaches_file(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """The read pins the cached first buffer, and sends its request only after the second has been read."""
    for name, data in [("input", b"n" * 8192), ("f", b"o" * 4096), ("g", b"o" * 4096)]:
        (mounts[1] / name).write_bytes(data)
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(open(mounts[0] / "input", "rb", 0))
        files = [stack.enter_context(open(mounts[0] / name, "r+b")) for name in "fg"]
        mappings = [
            stack.enter_context(mmap.mmap(file.fileno(), 4096)) for file in files
        ]
        assert mappings[0][0] == ord("o")
        with ThreadPoolExecutor() as pool, pause_storage(cluster):
            pending_read = pool.submit(os.readv, source.fileno(), mappings)
            time.sleep(0.3)
            script = "import mmap; mmap.mmap(int(sys.argv[1]), 4096, prot=mmap.PROT_READ); os._exit(0)"
            mapper = start_python(
                script, files[0].fileno(), pass_fds=[files[0].fileno()]
            )
            time.sleep(2.5)
        assert (pending_read.result(), mapper.wait()) == (8192, 0)
    assert [(mounts[1] / name).read_bytes() for name in "fg"] == [b"n" * 4096] * 2


def test_asynchronous_read_into_mapping_does_not_block_mount(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """The second mmap keeps a page of the buffer locked until the mount answers its write-back."""
    source = """
        import ctypes, mmap
        sys.path.insert(0, sys.argv[1])
        from read_paths import call_aio
        mapping = mmap.mmap(os.open(sys.argv[2] + "/f", os.O_RDWR), 0)
        descriptor = os.open(sys.argv[2] + "/input", os.O_RDONLY | os.O_DIRECT)
        mapping[::2] = b"x" * 8192
        print(flush=True)
        input()
        assert call_aio(0, descriptor, (ctypes.c_char * 8192).from_buffer(mapping), 0) == 8192"""
    (mounts[1] / "input").write_bytes(b"n" * 8192)
    (mounts[1] / "f").write_bytes(b"o" * 16384)
    with mount_cluster(cluster, cluster.directory / "blocked") as root:
        directory, mount_pid = root / mounts[0].name, find_mount_process(root)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        reader = start_python(source, REPOSITORY / "tests/audit", directory, **pipes)
        reader.stdout.readline()
        mapper = start_python(
            "import mmap; file = open(sys.argv[1]); print(flush=True); input(); "
            "mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)",
            directory / "f",
            **pipes,
        )
        mapper.stdout.readline()
        with contextlib.ExitStack() as mount_pause:
            with pause_storage(cluster):
                for process in [reader, mapper]:
                    print(file=process.stdin, flush=True)
                    time.sleep(0.3)
                mount_pause.enter_context(pause_processes(mount_pid))
            time.sleep(0.2)
        assert [process.wait(timeout=60) for process in [reader, mapper]] == [0, 0]
    assert (mounts[1] / "f").read_bytes() == b"n" * 8192 + b"xo" * 4096


@pytest.mark.parametrize("is_positional", [False, True])
def test_read_into_mapping_changes_only_its_buffer(
    mounts: list[Path], is_positional: bool
) -> None:
    """Each read follows a drop of the pages, has unaligned ends, and needs several requests."""
    data, size = os.urandom(33 * MIB), 35 * MIB
    (mounts[1] / "input").write_bytes(b"skipped" + data)
    (mounts[1] / "f").write_bytes(b"o" * size)
    with open(mounts[0] / "f", "r+b") as file, open(
        mounts[0] / "input", "rb", 0
    ) as source:
        for flags in [mmap.MAP_SHARED, mmap.MAP_PRIVATE]:
            with mmap.mmap(file.fileno(), size - MIB, flags, offset=MIB) as mapping:
                start = 100 if flags == mmap.MAP_SHARED else 200
                mapping[99:101] = b"ss"
                with open(mounts[1] / "f", "r+b", 0) as writer:
                    writer.write(b"w")
                source.seek(0 if is_positional else 7)
                buffer = (ctypes.c_char * (len(data) + 5)).from_buffer(mapping, start)
                libc, length = ctypes.CDLL(None), ctypes.c_size_t(len(buffer))
                if is_positional:
                    assert libc.pread(
                        source.fileno(), buffer, length, ctypes.c_int64(7)
                    ) == len(data)
                else:
                    assert libc.read(source.fileno(), buffer, length) == len(data)
                del buffer
                is_mapping_correct = mapping[start : start + len(data)] == data
                assert is_mapping_correct
                mapping.flush()
    is_file_correct = (mounts[1] / "f").read_bytes() == (
        b"w".ljust(MIB + 99, b"o") + b"s" + data
    ).ljust(size, b"o")
    assert is_file_correct


@pytest.mark.parametrize("is_open", [False, True])
def test_killed_truncation_leaves_real_size(
    cluster: Cluster, mounts: list[Path], is_open: bool
) -> None:
    (mounts[1] / "f").write_bytes(b"x" * 5000)
    with open(mounts[0] / "f" if is_open else os.devnull, "rb", 0) as file:
        assert len((mounts[0] / "f").read_bytes()) == 5000
        source = "print(flush=True); os.truncate(sys.argv[1], 10)"
        with pause_storage(cluster), start_python(
            source, mounts[0] / "f", stdout=subprocess.PIPE
        ) as process:
            process.stdout.readline()
            time.sleep(0.5)
            process.kill()
        size = len((mounts[1] / "f").read_bytes())
        wait_until(lambda: not is_open or get_cached_size(file.fileno()) == size)
        assert len((mounts[0] / "f").read_bytes()) == size


@pytest.mark.xfail(
    raises=KnownBugError, reason="WRONG20: the kernel shows its unbounded size without a request"
)
def test_cached_size_is_real_after_lease_has_expired(mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(b"old")
    with open(mounts[0] / "f", "rb", 0) as file, pause_processes(
        find_mount_process(mounts[0].parent)
    ):
        (mounts[1] / "f").write_bytes(b"newer")
        size = get_cached_size(file.fileno())
    # On a loaded machine, the agent may not yet have replaced the old size.
    check_result(size, 5, is_known_bug=size == 3 or size > 1 << 60)


@pytest.mark.xfail(reason="WRONG3: the kernel raises its size to the end of each write", strict=False)
@pytest.mark.parametrize("is_mapped", [False, True])
def test_sendfile_has_no_zeros_after_truncation_overtakes_write(
    mounts: list[Path], third_root: Path, is_mapped: bool
) -> None:
    """The files never contain a zero. The readers start after the truncations, before the writes return."""
    source = """
        import errno, mmap, select
        descriptor, copy, zero_count = os.open(sys.argv[1], os.O_RDONLY), os.memfd_create("copy"), 0
        mapping = mmap.mmap(descriptor, 1, prot=mmap.PROT_READ) if sys.argv[2] == "True" else b"o"
        error_count = 0
        print(flush=True)
        input()
        while not select.select([0], [], [], 0)[0]:
            os.lseek(copy, 0, os.SEEK_SET)
            assert mapping[0] != 0
            try:
                zero_count += os.pread(copy, os.sendfile(copy, descriptor, 0, 4096), 0).count(0)
            except OSError as error:
                assert error.errno == errno.EIO
                error_count += 1
        assert os.sendfile(copy, descriptor, 0, 4096) == os.fstat(descriptor).st_size
        print(zero_count, error_count)"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    for attempt in range(6):
        names = [f"{attempt}-{index}" for index in range(8)]
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(
            2 * len(names)
        ) as pool:
            for name in names:
                (mounts[0] / name).write_bytes(b"o" * 2000)
            local_files, remote_files, holder_files = (
                [stack.enter_context(open(root / name, mode, 0)) for name in names]
                for root, mode in [
                    (mounts[0], "r+b"),
                    (mounts[1], "r+b"),
                    (third_root / mounts[0].name, "rb"),
                ]
            )
            readers = [
                stack.enter_context(
                    start_python(source, mounts[0] / name, is_mapped, **pipes)
                )
                for name in names * 2
            ]
            for reader in readers:
                reader.stdout.readline()
            for name, file in zip(names, holder_files):  # As in pause_lease_holder.
                file.seek(0, os.SEEK_END)
                (mounts[1] / name).chmod(0o664)
            time.sleep(1.5)
            with pause_processes(find_mount_process(third_root)):
                calls = [
                    pool.submit(os.pwrite, file.fileno(), b"n" * 3000, 0)
                    for file in local_files
                ]
                time.sleep(0.2)
                calls += [
                    pool.submit(os.ftruncate, file.fileno(), 2000)
                    for file in remote_files
                ]
                time.sleep(0.4)
                for reader in readers:
                    print(file=reader.stdin, flush=True)
                time.sleep(0.2)
            for call in calls:
                call.result()
            time.sleep(0.3)
            for reader in readers:
                reader.stdin.close()
            counts = [map(int, reader.stdout.readline().split()) for reader in readers]
            zero_count, error_count = map(sum, zip(*counts, strict=True))
        assert (zero_count, error_count) == (0, 0)


def test_seek_of_appender_that_overlaps_attribute_change_gives_real_size(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """The notice of the chmod makes the kernel discard the size in the reply."""
    (mounts[1] / "f").write_bytes(b"o" * 100)
    with open(os.open(mounts[0] / "f", os.O_WRONLY | os.O_APPEND), "wb", 0) as appender:
        with open(mounts[1] / "f", "r+b", 0) as writer, ThreadPoolExecutor() as pool:
            time.sleep(0.1)
            os.pwrite(writer.fileno(), b"n" * 100, 100)
            time.sleep(1.5)
            with pause_storage(cluster):
                pending_seek = pool.submit(os.lseek, appender.fileno(), 0, os.SEEK_END)
                time.sleep(0.3)
                pool.submit(os.fchmod, writer.fileno(), 0o664)
                time.sleep(0.7)
            assert pending_seek.result() == 200


def test_read_into_mapping_ignores_lost_lock_of_other_process(cluster: Cluster, mounts: list[Path]) -> None:
    source = """
        import mmap
        mapping = mmap.mmap(os.open(sys.argv[1] + "/f", os.O_RDWR), 0)
        mapping[0] = 1
        mapping.flush()
        assert open(sys.argv[1] + "/input", "rb", 0).readinto(mapping) == 8192"""
    (mounts[1] / "input").write_bytes(b"n" * 8192)
    (mounts[1] / "f").write_bytes(b"o" * 8192)
    with mount_cluster(cluster, cluster.directory / "expired") as root:
        directory = root / mounts[0].name
        (directory / "f").chmod(0o666)
        with open_as(61000, directory / "f") as locker:  # A lost lock fails all writes of its own user.
            fcntl.lockf(locker, fcntl.LOCK_EX)
            with pause_processes(find_mount_process(root)), open(mounts[1] / "f", "r+b", 0) as successor:
                fcntl.lockf(successor, fcntl.LOCK_EX)  # Waits until the first session has expired.
            with pytest.raises(OSError):
                locker.write(b"x")
            reader = start_orphan_python(source, directory, prints_exit_status=True, stdout=subprocess.PIPE)
            assert reader.communicate(timeout=60)[0] == "0\n"
            fcntl.lockf(locker, fcntl.LOCK_UN)
    assert (mounts[1] / "f").read_bytes() == b"n" * 8192


def list_agent_processes(root: Path) -> list[int]:
    mount_pid = find_mount_process(root)
    children = Path(f"/proc/{mount_pid}/task/{mount_pid}/children").read_text().split()
    return [int(pid) for pid in children if "mount-agent" in Path(f"/proc/{pid}/cmdline").read_text()]


def test_store_of_zero_into_bytes_of_running_append_is_kept(mounts: list[Path]) -> None:
    """The paused agent delays the new size, while the mapper waits to see the appended byte and clears it."""
    source = """
        import ctypes
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        address = libc.mmap(None, 4096, 3, 1, descriptor, 0)
        mapping = (ctypes.c_ubyte * 4096).from_address(address)
        print(os.lseek(descriptor, 0, os.SEEK_END), flush=True)
        input()
        while mapping[4] == 0:
            continue
        mapping[4] = 0
        input()
        assert libc.msync(ctypes.c_void_p(address), 4096, 4) == 0"""
    (mounts[1] / "f").write_bytes(b"oooo")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with open(mounts[1] / "f", "r+b", 0) as writer, start_python(source, mounts[0] / "f", **pipes) as mapper:
        assert mapper.stdout.readline() == "4\n"
        with ThreadPoolExecutor() as pool, pause_processes(*list_agent_processes(mounts[0].parent)):
            pool.submit(os.pwrite, writer.fileno(), b"nn", 4)
            time.sleep(0.3)
            print(file=mapper.stdin, flush=True)
            time.sleep(0.3)
        print(file=mapper.stdin, flush=True)
    assert mapper.returncode == 0 and (mounts[1] / "f").read_bytes() == b"oooo\0n"


@pytest.mark.xfail(
    raises=KnownBugError,
    reason="WRONG98: a splice reads a locked page up to the unbounded size",
    strict=False,
)
def test_sendfile_ends_at_size_if_lease_expires_with_dirty_last_page(mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(b"old")
    with open(mounts[0] / "f", "r+b", 0) as file, mmap.mmap(file.fileno(), 3) as mapping:
        mapping[:] = b"new"
        with open(os.memfd_create("copy"), "wb") as copy, ThreadPoolExecutor(1) as pool:
            with pause_processes(find_mount_process(mounts[0].parent)):
                wait_until(lambda: get_cached_size(file.fileno()) != 3)
                sent_count = pool.submit(os.sendfile, copy.fileno(), file.fileno(), 0, 100)
                time.sleep(0.3)
            try:
                outcome = sent_count.result(60)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                raise KnownBugError("WRONG63: EIO on an overloaded node") from error
    check_result(outcome, 3, is_known_bug=outcome > 3)


@pytest.mark.parametrize("call", [os.stat, lambda path: os.chmod(path, 0o600)], ids=["lookup", "setattr"])
def test_reply_during_lease_expiry_exposes_no_zeros_of_last_page(
    mounts: list[Path], call: Callable[[Path], object]
) -> None:
    """The paused agent keeps the page, and makes the notice for another file outlast the leases."""
    for name in ("f", "other"):
        (mounts[1] / name).write_bytes(b"old")
    with open(mounts[0] / "f", "rb", 0) as file, open(mounts[0] / "other", "rb", 0) as other_file:
        for descriptor in (file.fileno(), other_file.fileno()):
            assert READ_PATHS["sendfile"](descriptor, 0, 100) == b"old"
        with ThreadPoolExecutor() as pool, pause_processes(*list_agent_processes(mounts[0].parent)):
            os.truncate(mounts[1] / "other", 0)
            pending_call = pool.submit(call, mounts[0] / "f")
            time.sleep(0.2)
            pending_data = pool.submit(READ_PATHS["sendfile"], file.fileno(), 0, 100)
            time.sleep(0.2)
        pending_call.result()
        assert pending_data.result() == b"old"


def test_truncation_during_lease_expiry_discards_stores(mounts: list[Path]) -> None:
    source = """
        import mmap, select
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 8000)
        mapping = mmap.mmap(descriptor, 8000)
        while not select.select([0], [], [], 0)[0]:
            mapping[:] = os.urandom(1) * 8000
            os.ftruncate(descriptor, 5000)
            os.pwrite(descriptor, bytes(1), 16000)
            os.fsync(descriptor)
            assert os.pread(descriptor, 3000, 5000) == bytes(3000), "the truncated bytes are back"
    """
    writers = [start_python(source, mounts[0] / str(index), stdin=subprocess.PIPE) for index in range(12)]
    try:
        for _ in range(3):
            time.sleep(2.5)
            with pause_processes(find_mount_process(mounts[0].parent)):
                time.sleep(3)
    finally:
        for writer in writers:
            writer.communicate(timeout=60)
    exit_statuses = {writer.returncode for writer in writers}
    if exit_statuses == {0, -signal.SIGBUS}:
        pytest.xfail("WRONG63: SIGBUS after a lease expiry")
    assert exit_statuses == {0}

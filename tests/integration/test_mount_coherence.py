"""The kernel's pages and sizes, and the mount's caches, while other processes and mounts change a file."""
import contextlib
import ctypes
import errno
import fcntl
import json
import mmap
import os
import random
import signal
import stat
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, KnownBugError, check_result, list_processes, wait_until
from mount_support import mount_cluster, pause_processes, run_shell, start_python

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import READ_PATHS, find_mount_process  # noqa: E402

NOBODY = 65534
RWF_NOAPPEND = 0x20
PAGE = mmap.PAGESIZE


@pytest.mark.parametrize("reader_mode", ["rb", "r+b", "a+b"])
@pytest.mark.parametrize("read_path", READ_PATHS)
def test_open_descriptor_sees_each_change_of_other_mount(
    mounts: list[Path], read_path: str, reader_mode: str
) -> None:
    generator = random.Random(1)
    expected = bytearray(b"old")
    (mounts[0] / "f").write_bytes(expected)
    with open(mounts[0] / "f", reader_mode, 0) as reader:
        assert READ_PATHS[read_path](reader.fileno(), 0, 100) == expected
        with open(mounts[1] / "f", "r+b", 0) as writer:
            for step in range(12):
                offset = generator.choice([0, len(expected)])
                if step % 4 == 3:
                    del expected[generator.randrange(len(expected)) :]
                    writer.truncate(len(expected))
                else:
                    data = generator.randbytes(generator.randrange(1, 20_000))
                    expected[offset : offset + len(data)] = data
                    os.pwrite(writer.fileno(), data, offset)
                actual = READ_PATHS[read_path](reader.fileno(), offset, 50_000)
                assert actual == expected[offset : offset + 50_000]


def test_existing_mapping_sees_write_of_other_mount(mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(bytes(PAGE))
    with open(mounts[0] / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        with open(mounts[1] / "f", "r+b", 0) as writer:
            for value in range(1, 20):
                assert mapping[7] == value - 1
                os.pwrite(writer.fileno(), bytes([value]), 7)


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("is_dirty_first", [False, True])
def test_write_back_keeps_other_bytes_of_page(
    mounts: list[Path], writer_index: int, is_dirty_first: bool
) -> None:
    (mounts[0] / "f").write_bytes(b"." * 10)
    with open(mounts[0] / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:] == b"." * 10
        if is_dirty_first:
            mapping[9:] = b"b"
        with open(mounts[writer_index] / "f", "r+b", 0) as writer:
            writer.write(b"a")
        mapping[9:] = b"b"
        mapping.flush()
    assert (mounts[1] / "f").read_bytes() == b"a........b"


def test_mappings_on_two_mounts_change_alternate_bytes(mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(bytes(64))
    writers = [
        start_python(
            """
            import mmap
            mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
            for value in range(1, 101):
                own_bytes = slice(int(sys.argv[2]), None, 2)
                assert mapping[own_bytes] == bytes([value - 1]) * 32
                mapping[own_bytes] = bytes([value]) * 32
                mapping.flush()""",
            root / "f",
            index,
        )
        for index, root in enumerate(mounts)
    ]
    assert [writer.wait() for writer in writers] == [0, 0]
    assert (mounts[0] / "f").read_bytes() == bytes([100]) * 64


def test_mapped_array_of_small_integers_is_written_back(mounts: list[Path]) -> None:
    """Three of four bytes are unchanged zeros, which would take a million requests if they were left out."""
    data = struct.pack("I", 7) * (1 << 20)
    with open(mounts[0] / "f", "w+b") as file:
        file.truncate(len(data))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = data
    assert (mounts[1] / "f").read_bytes() == data


def test_write_back_of_paused_mount_keeps_later_write_of_other_mount(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """An outage of the storage servers keeps the write-back in the mount until that is paused."""
    size = 256 << 10
    (mounts[0] / "f").write_bytes(b"." * size)
    mapper = start_python(
        """
        import mmap, time
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        time.sleep(1.1)  # A contended inode is leased again after a second.
        mapping[::256] = b"a" * (len(mapping) // 256)
        print(flush=True)
        input()
        mapping.flush()""",
        mounts[0] / "f",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    expected = bytearray(b"a".ljust(256, b".") * (size // 256))
    mapper.stdout.readline()
    cluster.control("kill", *(f"--server={index}" for index in range(4)))
    print(file=mapper.stdin, flush=True)
    time.sleep(0.3)
    with pause_processes(find_mount_process(mounts[0].parent)):
        cluster.control("up")
        with open(mounts[1] / "f", "r+b", 0) as writer:
            for offset in range(1, size, 1 << 16):
                expected[offset] = ord("b")
                os.pwrite(writer.fileno(), b"b", offset)
    assert mapper.wait() == 0
    actual = (mounts[1] / "f").read_bytes()
    assert actual.count(b"b") == expected.count(b"b") and actual == expected


@pytest.mark.parametrize("reader_index", [0, 1])
@pytest.mark.parametrize("environment", [{}, {"FAIRFS_WRITE_BEHIND": "8MiB"}], ids=["blocking", "buffered"])
def test_follower_of_sequential_writer_sees_no_zeros(
    mounts: list[Path], reader_index: int, environment: dict[str, str]
) -> None:
    (mounts[0] / "f").touch()
    length = 0
    with open(mounts[reader_index] / "f", "rb", 0) as follower:
        writer = start_python(
            """
            with open(sys.argv[1], "r+b", 0) as file:
                for _ in range(100):
                    file.write(b"x" * 300_007)""",
            mounts[0] / "f",
            env=environment,
        )
        while length < 100 * 300_007:
            assert writer.poll() in (None, 0)
            data = follower.read(1 << 20)
            assert b"\0" not in data
            length += len(data)
    assert writer.wait() == 0


def test_sqlite_processes_share_database_in_wal_mode(mounts: list[Path]) -> None:
    source = """
        import sqlite3
        connection = sqlite3.connect(sys.argv[1], timeout=120, isolation_level=None)
        if sys.argv[2] == "create":
            connection.executescript("pragma journal_mode = wal; create table t (x)")
        elif sys.argv[2] == "count":
            assert connection.execute("select count(*) from t").fetchone() == (40,)
        else:
            for index in range(10):
                connection.execute("insert into t values (?)", (index,))"""
    for index in range(3):
        for actions in (["create"], ["insert"] * 4, ["count"]):
            processes = [start_python(source, mounts[0] / str(index), action) for action in actions]
            assert [process.wait() for process in processes] == [0] * len(actions)


def test_workers_map_file_that_its_creator_keeps_growing(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "w+b", 0) as file:
        workers = [
            start_python(
                """
                import mmap
                descriptor = os.open(sys.argv[1], os.O_RDWR)
                print(flush=True)
                sys.stdin.read()
                mmap.mmap(descriptor, 0)[int(sys.argv[2])] = ord("w")""",
                mounts[0] / "f",
                index,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            for index in range(2)
        ]
        for worker in workers:
            worker.stdout.readline()
            file.write(b"cc")
        with mmap.mmap(file.fileno(), 0) as mapping:
            for worker in workers:
                worker.communicate()
            assert [worker.returncode for worker in workers] == [0, 0] and mapping[:] == b"wwcc"


def test_synchronous_write_bypasses_write_behind(cluster: Cluster, mounts: list[Path]) -> None:
    (mounts[0] / "f").touch()
    os.setxattr(mounts[0] / "f", "user.fairfs.write_behind", b"1MiB")
    with open(mounts[0] / "f", "r+b", 0) as file, ThreadPoolExecutor() as pool:
        with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
            write = pool.submit(os.pwritev, file.fileno(), [b"data"], 0, os.RWF_DSYNC)
            time.sleep(0.5)
            assert not write.done()
        assert write.result() == 4


@pytest.mark.parametrize("is_mapped", [False, True])
def test_append_flag_of_one_write_is_atomic_across_mounts(mounts: list[Path], is_mapped: bool) -> None:
    def append_records(index: int) -> None:
        with open(mounts[index] / "f", "r+b", 0) as file:
            for _ in range(30):
                os.pwritev(file.fileno(), [b"%d" % index * 10], 0, os.RWF_APPEND)
                if is_mapped:
                    READ_PATHS["mmap"](file.fileno(), 0, 10)

    (mounts[0] / "f").touch()
    with ThreadPoolExecutor() as pool:
        list(pool.map(append_records, [0, 1]))
    assert sorted((mounts[0] / "f").read_bytes()) == sorted(b"01" * 300)


def test_position_of_appender_stays_a_real_offset(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "a+b", 0) as first, open(mounts[1] / "f", "ab", 0) as second:
        for count in range(1, 5):
            second.write(b"b")
            first.write(b"a")
            assert first.tell() == 2 * count and second.tell() < 2 * count
        try:
            os.pwritev(first.fileno(), [b"c"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP  # Before Linux 6.9.
            return
    assert (mounts[1] / "f").read_bytes() == b"cabababa"


def test_lock_relative_to_end_uses_real_size(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "w+b", 0) as first, open(mounts[1] / "f", "r+b", 0) as second:
        first.write(b"data")
        fcntl.lockf(second, fcntl.LOCK_EX, 1, -1, os.SEEK_END)
        with pytest.raises(BlockingIOError):
            fcntl.lockf(first, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 3)


def test_concurrent_seeks_return_real_sizes_of_growing_file(mounts: list[Path]) -> None:
    def seek_to_end(_: int) -> None:
        with open(mounts[0] / "f", "r+b", 0) as file:
            size = 0
            while size < 200:
                previous_size, size = size, file.seek(0, os.SEEK_END)
                assert previous_size <= size <= 200

    with open(mounts[1] / "f", "wb", 0) as writer, ThreadPoolExecutor() as pool:
        results = pool.map(seek_to_end, range(3))
        for _ in range(200):
            writer.write(b"x")
        list(results)


def test_concurrent_readers_of_growing_file_get_all_bytes_and_no_zeros(mounts: list[Path]) -> None:
    """The pauses make the readers' mount give its lease up and take it again."""
    record_size, record_count = 2503, 150

    def follow_file(seed: int) -> None:
        generator, size = random.Random(seed), 0
        with open(mounts[0] / "f", "r+b", 0) as file:
            while size < record_size * record_count:
                size = os.fstat(file.fileno()).st_size
                offset = max(size - record_size, 0)
                read_path = generator.choice(["mmap", "lseek", "sendfile", "splice"])
                data = READ_PATHS[read_path](file.fileno(), offset, 5 * record_size)
                assert b"\0" not in data and offset + len(data) >= size, read_path
                time.sleep(generator.choice([0, 0, 0.01, 0.06]))

    generator = random.Random(0)
    with open(mounts[1] / "f", "wb", 0) as writer, ThreadPoolExecutor() as pool:
        results = pool.map(follow_file, range(3))
        for _ in range(record_count):
            writer.write(b"x" * record_size)
            time.sleep(generator.choice([0, 0, 0.002, 0.03, 0.05]))
        list(results)


def test_working_directory_follows_rename_on_other_mount(mounts: list[Path]) -> None:
    (mounts[0] / "old/child").mkdir(parents=True)
    (mounts[0] / "parent").mkdir()
    source = """
        os.rename(sys.argv[2] + "/old", sys.argv[2] + "/parent/new")
        assert not os.path.exists(sys.argv[1] + "/old")
        assert os.getcwd() == sys.argv[1] + "/parent/new/child" """
    assert start_python(source, *mounts, cwd=mounts[0] / "old/child").wait() == 0


def test_fifo_needs_permission(mounts: list[Path]) -> None:
    os.mkfifo(mounts[0] / "fifo", 0o600)
    script = "true 3<> fifo && echo opened || echo denied"
    assert run_shell(script, mounts[1], user=NOBODY, group=NOBODY) == "denied\n"
    os.chmod(mounts[0] / "fifo", 0o666)
    assert run_shell(script, mounts[1], user=NOBODY, group=NOBODY) == "opened\n"


def test_block_size_is_small_for_readers_and_large_for_writers(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "wb") as writer, open(mounts[1] / "f", "rb") as reader:
        assert [os.fstat(file.fileno()).st_blksize for file in (writer, reader)] == [1 << 20, 64 << 10]


def test_invalid_write_behind_size_is_refused(mounts: list[Path]) -> None:
    script = "FAIRFS_WRITE_BEHIND=much dd if=/dev/null of=f 2>&1 || true"
    assert "Invalid argument" in run_shell(script, mounts[0]) and not (mounts[0] / "f").exists()
    with pytest.raises(OSError) as failure:
        os.setxattr(mounts[0], "user.fairfs.write_behind", b"much")
    assert failure.value.errno == errno.EINVAL


def test_cached_metadata_follows_other_mount(mounts: list[Path]) -> None:
    first, second = mounts
    for _ in range(2):
        assert not (first / "f").exists() and os.listdir(first) == []
        (second / "f").write_bytes(b"one")
        time.sleep(1.1)  # A contended inode is leased again after a second.
        assert os.listdir(first) == ["f"] and (first / "f").read_bytes() == b"one"
        assert os.listxattr(first / "f") == []
        os.setxattr(second / "f", "user.a", b"1")
        assert os.getxattr(first / "f", "user.a") == b"1"
        os.chmod(second / "f", 0o600)
        assert stat.S_IMODE((first / "f").stat().st_mode) == 0o600
        with open(second / "f", "ab", 0) as writer:
            for size in (4, 5):
                writer.write(b"+")
                assert (first / "f").stat().st_size == size
        (second / "f").unlink()


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_lost_mount_delays_writer_briefly_and_serves_nothing_stale(
    cluster: Cluster, mounts: list[Path], signal_number: int
) -> None:
    (mounts[1] / "f").write_bytes(b"o" * 1024 * PAGE)
    with mount_cluster(cluster, cluster.directory / signal.Signals(signal_number).name) as root:
        pid = find_mount_process(root)
        with ThreadPoolExecutor() as pool, open(root / mounts[1].name / "f", "rb", 0) as file:

            def read_page(read_path: str, index: int) -> bytes | None:
                with contextlib.suppress(OSError):
                    return READ_PATHS[read_path](file.fileno(), index * PAGE, 3)
                return None

            assert read_page("sendfile", 1000) == b"ooo"
            os.kill(pid, signal_number)
            try:
                # The first pages stay locked while this waits, and the cached one lies behind them.
                pool.submit(read_page, "sendfile", 0)
                with open(mounts[1] / "f", "r+b", 0) as writer:
                    for index in (1000, 1024):
                        os.pwrite(writer.fileno(), b"new", index * PAGE)
                reads = [pool.submit(read_page, "sendfile", 1000), pool.submit(read_page, "aio", 1024)]
                time.sleep(0.3)
            finally:
                if signal_number == signal.SIGSTOP:
                    os.kill(pid, signal.SIGCONT)
            expected = b"new" if signal_number == signal.SIGSTOP else None
            assert [read.result() for read in reads] == [expected] * 2
            with contextlib.suppress(OSError):
                file.close()


def get_parent_pid(pid: int) -> int | None:
    with contextlib.suppress(OSError):  # The process has exited.
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    return None


IS_AGENT_TOO_SLOW = pytest.mark.xfail(
    reason="WRONG21: a loaded node starts too few threads in time", strict=False
)
IS_NODE_PAUSED = pytest.mark.xfail(reason="WRONG21: a load from a mapped page runs no code of the mount")


@pytest.mark.parametrize(
    "page_count, case",
    [
        (20, "at_once"),
        (1000, "after_agent"),
        pytest.param(1000, "at_once", marks=IS_AGENT_TOO_SLOW),
        pytest.param(20, "paused_agent", marks=IS_NODE_PAUSED),
    ],
)
def test_paused_mount_hides_every_dirty_page(mounts: list[Path], page_count: int, case: str) -> None:
    """The kernel cannot drop a dirty page without the mount, so the agent must keep each one locked."""
    size = page_count * PAGE
    (mounts[1] / "f").write_bytes(b"." * size)
    mapper = start_python(
        """
        import mmap
        mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
        mapping[:: mmap.PAGESIZE] = b"a" * (len(mapping) // mmap.PAGESIZE)
        print(flush=True)
        input()
        print(mapping[-mmap.PAGESIZE :].decode().replace(".", ""), flush=True)""",
        mounts[0] / "f",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    mapper.stdout.readline()
    pid = find_mount_process(mounts[0].parent)
    (agent,) = (agent for agent in list_processes("mount-agent") if get_parent_pid(agent) == pid)
    with pause_processes(pid, *([agent] if case == "paused_agent" else [])):
        with open(mounts[1] / "f", "r+b", 0) as writer:
            os.pwrite(writer.fileno(), b"b", size - 1)
        thread_count = 0
        while case == "after_agent" and thread_count != (
            thread_count := len(os.listdir(f"/proc/{agent}/task"))
        ):
            time.sleep(0.5)
        print(file=mapper.stdin, flush=True)
        time.sleep(0.3)
    assert mapper.communicate()[0] == "ab\n"


def test_mapping_is_readable_while_metadata_servers_are_down(cluster: Cluster, mounts: list[Path]) -> None:
    (mounts[0] / "f").write_bytes(b"x" * 256 * PAGE)
    with open(mounts[1] / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        cluster.control("kill", "--metadata", "all")
        time.sleep(2.5)  # Longer than the lease.
        assert mapping[0] == ord("x")
        with ThreadPoolExecutor() as pool:
            last_read = pool.submit(READ_PATHS["splice"], file.fileno(), 256 * PAGE - 100, 400)
            time.sleep(0.2)
            cluster.control("up")
        assert last_read.result() == b"x" * 100
        (mounts[0] / "f").write_bytes(b"y" * 256 * PAGE)
        wait_until(lambda: mapping[0] == ord("y"))


def test_new_leader_waits_for_paused_holder(cluster: Cluster, mounts: list[Path]) -> None:
    """The failover is shorter than the lease, so the paused mount would resume with a valid one."""
    (mounts[1] / "f").write_bytes(b"old")
    status = json.loads(cluster.run("status", "--json", "--wait", 120).stdout)
    leader_index = [server["is_leader"] for server in status["metadata_servers"]].index(True)
    time.sleep(1.1)  # A contended inode is leased again after a second.
    directory = os.open(mounts[0], os.O_PATH)
    assert os.stat("f", dir_fd=directory).st_size == 3
    with ThreadPoolExecutor() as pool:
        with pause_processes(find_mount_process(mounts[0].parent)):
            cluster.control("kill", "--metadata", leader_index)
            cluster.run("rm", f"/{mounts[0].name}/f")
            result = pool.submit(os.stat, "f", dir_fd=directory)
            time.sleep(0.05)
        assert isinstance(result.exception(), FileNotFoundError)
    os.close(directory)
    cluster.control("up")


@pytest.mark.skipif("io_uring" not in READ_PATHS, reason="needs io_uring")
@pytest.mark.parametrize("open_flags", [0, os.O_DIRECT, os.O_NONBLOCK])
@pytest.mark.parametrize("size, length", [(10, 100), (2048, 4096), (10, 40 << 20), (33 << 20, 34 << 20)])
def test_io_uring_read_ends_at_end_of_file(
    mounts: list[Path], open_flags: int, size: int, length: int
) -> None:
    expected = random.Random(1).randbytes(size)
    (mounts[0] / "f").write_bytes(expected)
    with open(os.open(mounts[1] / "f", open_flags), "rb", 0) as reader:
        data = READ_PATHS["io_uring"](reader.fileno(), 0, length)
        assert (len(data), data == expected) == (size, True)


def test_read_with_offset_and_size_of_a_continuation_succeeds(mounts: list[Path]) -> None:
    """os.pread would hide EINTR."""
    (mounts[0] / "f").write_bytes(b"old")
    buffer, libc = ctypes.create_string_buffer(6), ctypes.CDLL(None)
    with open(mounts[0] / "f", "rb", 0) as reader:
        assert [libc.pread(reader.fileno(), buffer, size, ctypes.c_long(0)) for size in (6, 3)] == [3, 3]


@pytest.mark.xfail(
    raises=KnownBugError, strict=False, reason="WRONG112: the kernel takes the position from its own size"
)
def test_position_after_append_is_the_end_of_its_record(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "ab", 0) as first, open(mounts[1] / "f", "ab", 0) as second:
        for appender in (first, second, first):
            appender.write(b"abc")
        position = first.tell()
    assert (mounts[1] / "f").read_bytes() == b"abc" * 3
    check_result(position, 9, is_known_bug=position < 9 or position > 1 << 60)


@pytest.mark.skipif("io_uring" not in READ_PATHS, reason="needs io_uring")
def test_io_uring_read_advances_file_position(mounts: list[Path]) -> None:
    position_offset = (1 << 64) - 1
    (mounts[0] / "f").write_bytes(b"012345")
    with open(mounts[0] / "f", "rb", 0) as reader:
        parts = [READ_PATHS["io_uring"](reader.fileno(), position_offset, 3) for _ in range(2)]
    assert parts == [b"012", b"345"]

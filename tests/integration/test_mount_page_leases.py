"""Shared mappings on several mounts act as one memory."""
import mmap
import os
import queue
import signal
import sqlite3
import struct
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from mount_support import pause_processes, start_python
from test_mount_data_races import find_mount_process


def test_store_is_visible_on_other_mount_without_msync(mounts):
    (mounts[0] / "f").write_bytes(bytes(8))
    with open(mounts[0] / "f", "r+b") as first, open(mounts[1] / "f", "r+b") as second:
        with mmap.mmap(first.fileno(), 8) as even_mapping, mmap.mmap(second.fileno(), 8) as odd_mapping:
            for value in range(40):
                mapping = odd_mapping if value % 2 else even_mapping
                assert struct.unpack("Q", mapping[:]) == (value,)
                mapping[:] = struct.pack("Q", value + 1)


def test_sqlite_in_wal_mode_keeps_every_row_across_mounts(mounts):
    """The index of the log is a shared mapping that SQLite never syncs."""
    source = """
        import sqlite3
        connection = sqlite3.connect(sys.argv[1], timeout=120, isolation_level=None)
        for index in range(25):
            connection.execute("insert into t values (?)", (index,))"""
    connection = sqlite3.connect(mounts[0] / "database", isolation_level=None)
    try:
        connection.executescript("pragma journal_mode = wal; create table t (x)")
        processes = [start_python(source, root / "database") for root in mounts * 2]
        assert [process.wait(timeout=300) for process in processes] == [0] * 4
        assert connection.execute("select count(*) from t").fetchone() == (100,)
        assert connection.execute("pragma integrity_check").fetchone() == ("ok",)
    finally:
        connection.close()


def test_paused_writer_is_fenced_and_then_recalls_the_page(mounts):
    """RecallTest has the case of a write that is in flight during the pause."""
    (mounts[0] / "f").write_bytes(b"old")
    with open(mounts[0] / "f", "r+b", 0) as file, open(mounts[1] / "f", "r+b", 0) as writer:
        os.pwrite(writer.fileno(), b"new", 0)
        with open(os.memfd_create("copy"), "rb", 0) as copy, ThreadPoolExecutor() as pool:
            with pause_processes(find_mount_process(mounts[1].parent)):
                page_read = pool.submit(os.sendfile, copy.fileno(), file.fileno(), 0, 100)
                assert wait([page_read], timeout=15).done  # Before the writer's session expires.
            assert os.pread(copy.fileno(), page_read.result(), 0) == b"new"
        with mmap.mmap(file.fileno(), 3) as mapping:
            mapping[2:] = b"t"
            os.pwrite(writer.fileno(), b"g", 0)
            assert mapping[:] == b"get"
        assert os.pread(writer.fileno(), 100, 0) == b"get"


@pytest.mark.parametrize("method", ["fallocate", "ftruncate", "pwrite"])
def test_extension_beside_stores_keeps_writes_of_other_mount(mounts, method):
    """After an extension, Linux 7.3 clears the cached bytes past its old size (LOSS320)."""
    slot_count = 200
    path = mounts[0] / "f"
    path.write_bytes(bytes(8))
    is_done = threading.Event()
    # Keeps a read of the only page pending, and then makes that page dirty.
    mapper = start_python("""
        import mmap
        file = open(sys.argv[1], "r+b")
        mapping = mmap.mmap(file.fileno(), 8)
        while True:
            mapping[0] = (mapping[0] + 1) % 256""", path)

    def fill_slots(descriptor):
        for offset in range(8, 8 + 16 * slot_count, 16):
            while os.fstat(descriptor).st_size <= offset and not is_done.is_set():
                os.pwrite(descriptor, b"x", 1)
            os.pwrite(descriptor, b"x" * 8, offset)
            written_offsets.put(offset)

    written_offsets = queue.Queue()
    with open(path, "r+b", 0) as file, open(mounts[1] / "f", "r+b", 0) as other, ThreadPoolExecutor() as pool:
        try:
            writer = pool.submit(fill_slots, other.fileno())
            for size in range(24, 24 + 16 * slot_count, 16):
                if method == "fallocate":
                    os.posix_fallocate(file.fileno(), 0, size)
                elif method == "ftruncate":
                    file.truncate(size)
                else:
                    os.pwrite(file.fileno(), b"\0", size - 1)
                written_offsets.get(timeout=60)
            writer.result()
        finally:
            is_done.set()
            mapper.kill()
    assert mapper.wait() == -signal.SIGKILL
    assert (mounts[1] / "f").read_bytes()[8:] == (b"x" * 8 + bytes(8)) * slot_count


@pytest.mark.parametrize("method", ["fallocate", "ftruncate", "truncate"])
def test_extension_hides_store_past_old_size(mounts, method):
    (mounts[0] / "f").write_bytes(bytes(4096))
    with open(mounts[0] / "f", "r+b", 0) as file, mmap.mmap(file.fileno(), 4096) as mapping:
        file.truncate(8)
        mapping[100] = 1
        if method == "fallocate":
            os.posix_fallocate(file.fileno(), 0, 200)
        else:
            os.truncate(file.fileno() if method == "ftruncate" else mounts[0] / "f", 200)
        assert mapping[100] == 0
    assert (mounts[1] / "f").read_bytes() == bytes(200)

"""Shared mappings on several mounts act as one memory."""
import mmap
import os
import sqlite3
import struct
from concurrent.futures import ThreadPoolExecutor, wait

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


def test_writable_mapping_waits_for_paused_writer(mounts):
    """The writer may have a write in flight, which would land under the dirty page."""
    (mounts[0] / "f").write_bytes(b"old")
    with open(mounts[0] / "f", "r+b", 0) as file, open(mounts[1] / "f", "r+b", 0) as writer:
        os.pwrite(writer.fileno(), b"new", 0)
        with open(os.memfd_create("copy"), "rb", 0) as copy, ThreadPoolExecutor() as pool:
            with pause_processes(find_mount_process(mounts[1].parent)):
                page_read = pool.submit(os.sendfile, copy.fileno(), file.fileno(), 0, 100)
                assert not wait([page_read], timeout=4).done  # The writer's leases have expired by then.
            assert os.pread(copy.fileno(), page_read.result(60), 0) == b"new"

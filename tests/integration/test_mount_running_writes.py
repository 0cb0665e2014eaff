"""Mappings after a read or stat has shown another mount's write that has not yet returned."""
import contextlib
import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from mount_support import mount_cluster, pause_processes
from test_mount_data_races import list_agent_processes
from test_mount_kernel_size import get_cached_size

PAUSE_S = 0.3
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


@contextlib.contextmanager
def map_file(mounts, size):
    """Yields a descriptor on each of `mounts`, and a mapping on the second whose page is present."""
    (mounts[0] / "f").write_bytes(bytes(size))
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open(mount / "f", "r+b", 0)).fileno() for mount in mounts]
        mapping = stack.enter_context(mmap.mmap(descriptors[1], size))
        assert mapping[0] == 0
        yield descriptors, mapping


def read_flag(descriptor):
    return os.pread(descriptor, 1, 0)


def load_flag(descriptor):
    """A new mapping has no page. Unlike a load, the write releases the GIL during the page fault."""
    with mmap.mmap(descriptor, 1) as mapping, open(os.memfd_create("copy"), "r+b", 0) as copy:
        copy.write(mapping)
        return read_flag(copy.fileno())


def clear_flag_after_read(mounts, reader_index, read_function=read_flag):
    """The paused agent delays the drop of the page. Returns the flag's final value."""
    with map_file(mounts, 100) as (descriptors, mapping), ThreadPoolExecutor() as pool:

        def clear_flag():
            wait_until(lambda: read_function(descriptors[reader_index]) == b"\1")
            mapping[0] = 0

        with pause_processes(*list_agent_processes(mounts[1].parent)):
            calls = [pool.submit(os.pwrite, descriptors[0], b"\1", 0), pool.submit(clear_flag)]
            time.sleep(PAUSE_S)
        for call in calls:
            call.result(60)
        mapping.flush()
        return os.pread(descriptors[0], 1, 0)


def test_store_after_read_of_running_overwrite_is_kept(mounts):
    assert clear_flag_after_read(mounts, reader_index=1) == b"\0"


@pytest.fixture
def three_mounts(cluster, mounts):
    with mount_cluster(cluster, cluster.directory / "c") as root:
        yield [*mounts, root / mounts[0].name]


@pytest.mark.parametrize("read_function", [read_flag, load_flag])
def test_store_after_read_on_third_mount_is_kept(three_mounts, read_function):
    assert clear_flag_after_read(three_mounts, 2, read_function) == b"\0"


def test_store_after_read_on_writing_mount_is_kept(mounts):
    assert clear_flag_after_read(mounts, reader_index=0) == b"\0"


def store_into_new_mapping(descriptor, offset):
    """Returns the address. Python's mmap would also close a descriptor, which waits for the other mounts."""
    address = LIBC.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    ctypes.memset(address + offset, 1, 1)
    return address


def load_after_munmap(address, mapping, offset):
    assert LIBC.munmap(ctypes.c_void_p(address), 1) == 0
    return mapping[offset]


def test_munmap_beside_remote_write_waits_for_other_mapping(three_mounts):
    """The first mount's write makes the third write its store back, while the second keeps its page."""
    with map_file(three_mounts, 100) as (descriptors, mapping), ThreadPoolExecutor() as pool:
        address = store_into_new_mapping(descriptors[2], 0)
        with pause_processes(*list_agent_processes(three_mounts[1].parent)):
            write = pool.submit(os.pwrite, descriptors[0], b"x", 99)
            time.sleep(PAUSE_S)
            value = pool.submit(load_after_munmap, address, mapping, 0)
            time.sleep(PAUSE_S)
        assert write.result(60) == 1
        assert value.result(60) == 1


@pytest.mark.parametrize("reader_index", [1, 2])
def test_kernel_has_size_that_read_has_shown(three_mounts, reader_index):
    mounts = three_mounts
    with map_file(mounts, 100) as (descriptors, _), ThreadPoolExecutor() as pool:

        def get_size_after_read():
            wait_until(lambda: os.pread(descriptors[reader_index], 1, 199) == b"x")
            return get_cached_size(descriptors[1])

        with pause_processes(*list_agent_processes(mounts[1].parent)):
            write = pool.submit(os.pwrite, descriptors[0], b"x", 199)
            kernel_size = pool.submit(get_size_after_read)
            time.sleep(PAUSE_S)
        assert write.result(60) == 1
        assert kernel_size.result(60) >= 200


def test_kernel_has_size_that_stat_has_shown_during_lease_expiry(mounts):
    with map_file(mounts, 100) as (descriptors, _), ThreadPoolExecutor() as pool:

        def get_size_after_stat():
            assert os.fstat(descriptors[1]).st_size == 200
            return get_cached_size(descriptors[1])

        with pause_processes(*list_agent_processes(mounts[1].parent)):
            os.pwrite(descriptors[0], b"x", 199)  # Returns when the other mount's lease has expired.
            kernel_size = pool.submit(get_size_after_stat)
            time.sleep(PAUSE_S)
        assert kernel_size.result(60) >= 200


@pytest.mark.xfail(reason="WRONG64: one of the two write-backs must be answered first", strict=False)
def test_munmaps_of_one_page_on_two_mounts_wait_for_third_mapping(three_mounts):
    with map_file(three_mounts, 100) as (descriptors, mapping), ThreadPoolExecutor() as pool:
        addresses = {index: store_into_new_mapping(descriptors[index], index) for index in (0, 2)}
        with pause_processes(*list_agent_processes(three_mounts[1].parent)):
            values = [pool.submit(load_after_munmap, addresses[index], mapping, index) for index in addresses]
            time.sleep(PAUSE_S)
        assert [value.result(60) for value in values] == [1, 1]

"""Mappings after a read or stat has shown another mount's write that has not yet returned."""
import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from conftest import wait_until
from mount_support import mount_cluster, pause_processes
from test_mount_data_races import list_agent_processes
from test_mount_kernel_size import get_cached_size

PAUSE_S = 0.3


@contextlib.contextmanager
def map_file(mounts, size):
    """Yields a descriptor on each of `mounts`, and a mapping on the second whose page is present."""
    (mounts[0] / "f").write_bytes(bytes(size))
    with contextlib.ExitStack() as stack:
        descriptors = [stack.enter_context(open(mount / "f", "r+b", 0)).fileno() for mount in mounts]
        mapping = stack.enter_context(mmap.mmap(descriptors[1], size))
        assert mapping[0] == 0
        yield descriptors, mapping


def clear_flag_after_read(mounts, reader_index):
    """The paused agent delays the drop of the page. Returns the flag's final value."""
    with map_file(mounts, 100) as (descriptors, mapping), ThreadPoolExecutor() as pool:

        def clear_flag():
            wait_until(lambda: os.pread(descriptors[reader_index], 1, 0) == b"\1")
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


def test_store_after_read_on_third_mount_is_kept(cluster, mounts):
    with mount_cluster(cluster, cluster.directory / "c") as root:
        flag = clear_flag_after_read([*mounts, root / mounts[0].name], reader_index=2)
    assert flag == b"\0"


def test_store_after_read_on_writing_mount_is_kept(mounts):
    flag = clear_flag_after_read(mounts, reader_index=0)
    assert flag == b"\0"


def test_kernel_has_size_that_read_has_shown(mounts):
    with map_file(mounts, 100) as (descriptors, _), ThreadPoolExecutor() as pool:

        def get_size_after_read():
            wait_until(lambda: os.pread(descriptors[1], 1, 199) == b"x")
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

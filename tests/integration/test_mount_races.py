"""System calls on a mount while another client renames or replaces the same names."""
import collections
import contextlib
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest


def get_outcome(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


@contextlib.contextmanager
def repeat_in_threads(function, thread_count=4):
    """Call `function` with the index of its thread until the block ends."""
    stop = threading.Event()

    def repeat_calls(index):
        while not stop.is_set():
            function(index)

    with ThreadPoolExecutor(thread_count) as pool:
        results = pool.map(repeat_calls, range(thread_count))
        try:
            yield
        finally:
            stop.set()
        list(results)


@pytest.mark.parametrize("create", [os.mknod, os.mkdir])
def test_one_of_two_concurrent_renames_succeeds(mounts, create):
    barrier = threading.Barrier(len(mounts))

    def rename_source(root, index):
        barrier.wait()
        return get_outcome(os.rename, root / "source", root / str(index))

    with ThreadPoolExecutor(len(mounts)) as pool:
        for index in range(400):
            create(mounts[0] / "source")
            assert sorted(pool.map(rename_source, mounts, [index] * 2)) == ["ENOENT", "success"]


@pytest.mark.parametrize("is_symlink", [False, True])
def test_path_stays_usable_while_another_client_replaces_it(mounts, is_symlink):
    def replace_path(index):
        source = mounts[0] / str(index)
        if is_symlink:
            source.symlink_to("target")
            source.rename(mounts[0] / "path")
            return
        with source.open("wb", buffering=0) as file:  # While it is open, a lookup needs a size query.
            file.write(b"data")
            source.rename(mounts[0] / "path")

    def check_contents(path):
        assert path.read_bytes() == b"data"

    (mounts[0] / "target").write_bytes(b"data")
    replace_path(0)
    with repeat_in_threads(replace_path):
        outcomes = collections.Counter(
            get_outcome(function, mounts[1] / "path")
            for function in [os.stat, check_contents, os.utime] * 100
        )
    assert outcomes == {"success": 300}


def test_removed_directory_gives_enoent(mounts):
    def recreate_directory(_):
        get_outcome(os.mkdir, mounts[0] / "path")
        get_outcome(os.rmdir, mounts[0] / "path")

    with repeat_in_threads(recreate_directory):
        outcomes = {get_outcome(os.stat, mounts[1] / name) for name in ["path", "path/child"] * 300}
    assert outcomes <= {"success", "ENOENT"}

"""The order, the acknowledgement and the errors of write-behind data on a mount."""
import contextlib
import errno
import os
import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, list_processes, wait_until
from mount_support import mount_cluster, pause_processes, start_python

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402

MIB = 1 << 20
WRITER = """
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    print(flush=True)
    input()
    os.write(descriptor, b"data")
    print(flush=True)
    input()"""


def pause_storage(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    return pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4)))


@pytest.fixture
def buffered_mounts(mounts: list[Path]) -> list[Path]:
    os.setxattr(mounts[0], "user.fairfs.write_behind", b"8MiB")
    return mounts


def start_writer(path: Path) -> subprocess.Popen:
    """Return a process that has opened `path`, writes after one line of input, and exits after another."""
    writer = start_python(WRITER, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    return writer


def trigger_write(writer: subprocess.Popen) -> None:
    print(file=writer.stdin, flush=True)
    assert select.select([writer.stdout], [], [], 60)[0], "the write was not buffered"


def test_open_on_another_mount_waits_for_buffered_data(cluster: Cluster, buffered_mounts: list[Path]) -> None:
    with ThreadPoolExecutor() as pool, open(buffered_mounts[0] / "f", "wb", 0) as first:
        with pause_storage(cluster):
            pool.submit(first.write, b"fill").result(timeout=60)
            opening = pool.submit(open, buffered_mounts[1] / "f", "r+b", 0)
            assert not wait([opening], timeout=5).done
        with opening.result() as second:
            second.write(b"da")
            with pause_storage(cluster):
                writes = [pool.submit(os.pwrite, file.fileno(), b"ta", 2) for file in (first, second)]
                assert not wait(writes, timeout=0.5).done
            assert [write.result() for write in writes] == [2, 2]
    assert (buffered_mounts[1] / "f").read_bytes() == b"data"


@pytest.mark.parametrize("case", ["concurrent_close", "other_descriptor"])
def test_fsync_waits_for_all_buffered_data(cluster: Cluster, buffered_mounts: list[Path], case: str) -> None:
    path = buffered_mounts[0] / "f"
    with ThreadPoolExecutor() as pool, open(path, "wb", 0) as writer, open(path, "r+b", 0) as other:
        with pause_storage(cluster):
            pool.submit(writer.write, b"data").result(timeout=60)
            if case == "concurrent_close":
                pool.submit(os.close, os.dup(writer.fileno()))
                time.sleep(0.3)
            sync = pool.submit(os.fsync, (writer if case == "concurrent_close" else other).fileno())
            assert not wait([sync], timeout=0.5).done
        sync.result()


def test_normal_exit_waits_for_buffered_data(cluster: Cluster, buffered_mounts: list[Path]) -> None:
    writer = start_writer(buffered_mounts[0] / "f")
    with pause_storage(cluster):
        trigger_write(writer)
        print(file=writer.stdin, flush=True)
        with pytest.raises(subprocess.TimeoutExpired):
            writer.wait(timeout=3)
    assert writer.wait() == 0 and (buffered_mounts[1] / "f").read_bytes() == b"data"


def test_umount_stores_buffered_data_of_killed_process(cluster: Cluster, tmp_path: Path) -> None:
    with mount_cluster(cluster, tmp_path / "mount", "-o", "write_behind=8MiB") as root:
        writer = start_writer(root / "killed")
        with pause_storage(cluster):
            trigger_write(writer)
            writer.terminate()
            writer.wait(timeout=60)
            wait_until(lambda: cluster.run("umount", root, check=False).returncode == 0)
            time.sleep(3)
            assert list_processes(root)
        wait_until(lambda: not list_processes(root))
    cluster.run("get", "/killed", tmp_path / "killed")
    assert (tmp_path / "killed").read_bytes() == b"data"


def test_close_of_a_copy_does_not_consume_the_error(start_cluster) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a", "-o", "write_behind=128MiB") as root:
        first, second = (os.open(root / "f", os.O_WRONLY | os.O_CREAT) for _ in range(2))
        os.write(second, b"x")
        for _ in range(100):
            os.write(first, b"x" * MIB)
        subprocess.run(["true"], check=True)
        for call in (os.fsync, os.close):
            for descriptor in (first, second):
                with pytest.raises(OSError) as failure:
                    call(descriptor)
                assert failure.value.errno == errno.ENOSPC


def test_later_fsync_reports_the_error_that_an_exit_has_ignored(start_cluster) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a", "-o", "write_behind=128MiB") as root:
        source = """
            descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b"x" * (100 << 20))"""
        assert start_python(source, root / "f").wait() == 0
        with open(root / "f", "rb") as file:
            with pytest.raises(OSError) as failure:
                os.fsync(file.fileno())
            assert failure.value.errno == errno.ENOSPC
            os.fsync(file.fileno())


@pytest.mark.parametrize("is_writer_killed", [False, True])
def test_ending_mount_fails_calls(cluster: Cluster, tmp_path: Path, is_writer_killed: bool) -> None:
    """The mount waits 10 s for the data of an open descriptor, and 30 minutes for that of a closed one."""
    with ThreadPoolExecutor() as pool, mount_cluster(cluster, tmp_path / "mount") as root:
        pid = find_mount_process(root)
        (root / tmp_path.name).mkdir()
        path = root / tmp_path.name / "f"
        os.setxattr(path.parent, "user.fairfs.write_behind", b"8MiB")
        writer = start_writer(path)
        descriptor = os.open(path, os.O_RDONLY)
        try:
            with pause_storage(cluster):
                trigger_write(writer)
                if is_writer_killed:
                    writer.kill()
                    writer.wait(timeout=60)
                else:
                    print(file=writer.stdin, flush=True)
                sync = pool.submit(os.fsync, descriptor)
                assert not wait([sync], timeout=1).done
                os.kill(pid, signal.SIGTERM)
                assert sync.exception(timeout=20).errno == errno.ENOTCONN
                assert pool.submit(os.pread, descriptor, 1, 0).exception(timeout=20).errno == errno.ENOTCONN
                writer.wait(timeout=20)
                if not is_writer_killed:
                    wait_until(lambda: not list_processes(root))
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        wait_until(lambda: not list_processes(root))
    if is_writer_killed:
        cluster.run("get", f"/{tmp_path.name}/f", tmp_path / "f")
        assert (tmp_path / "f").read_bytes() == b"data"


def test_first_write_of_a_thread_does_not_wait_for_mmap(
    cluster: Cluster, buffered_mounts: list[Path]
) -> None:
    """An mmap of another mount's dirty file holds the memory map, as one that waits for this write does."""
    (buffered_mounts[1] / "mapped").write_bytes(b".")
    source = """
        import ctypes, mmap, threading
        output = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        descriptor = os.open(sys.argv[2], os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[0] = 1
        def write_twice():
            for _ in range(2):
                os.read(0, 1)
                os.write(output, b"data")
                os.write(1, b"w")
        map_file = ctypes.CDLL(None).mmap  # Unlike the mmap module, it releases the GIL.
        os.write(1, b"r")
        os.read(0, 1)
        threading.Thread(target=write_twice).start()
        map_file(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))"""
    paths = buffered_mounts[0] / "f", buffered_mounts[1] / "mapped"
    with start_python(source, *paths, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.read(1)
        with pause_storage(cluster):
            os.write(writer.stdin.fileno(), b"m")
            time.sleep(0.5)
            os.write(writer.stdin.fileno(), b"ww")
            assert select.select([writer.stdout], [], [], 15)[0], "the write was not buffered"
        assert writer.wait() == 0


def test_normal_exit_waits_for_announcement(start_cluster) -> None:
    cluster = start_cluster("--servers", 2)
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        os.pwrite(descriptor, b"old", 0)
        os.fsync(descriptor)
        print(flush=True)
        input()
        os.pwrite(descriptor, b"new", 0)
        os._exit(0)"""
    with mount_cluster(cluster, cluster.directory / "a", "-o", "write_behind=8MiB") as root:
        (root / "f").write_bytes(b"...")
        writer = start_python(source, root / "f", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        with pause_processes(*(cluster.get_pid(f"metadata-{index}") for index in range(3))):
            print(file=writer.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                writer.wait(timeout=3)
        assert writer.wait() == 0


def test_unreported_error_ends_with_truncation_on_another_mount(start_cluster) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a", "-o", "write_behind=128MiB") as root:
        source = 'os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"x" * (100 << 20))'
        assert start_python(source, root / "f").wait() == 0
        with mount_cluster(cluster, cluster.directory / "b") as other:
            os.truncate(other / "f", 0)
        with open(root / "f", "rb") as file:
            os.fsync(file.fileno())


@pytest.mark.parametrize("event", ["earlier_truncation", "partial_truncation", "remount"])
def test_unreported_error_is_kept(start_cluster, event: str) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a", "-o", "write_behind=128MiB") as root:
        with mount_cluster(cluster, cluster.directory / "b") as other:
            (other / "f").write_bytes(b"old")
            if event == "earlier_truncation":
                os.truncate(other / "f", 0)
            source = 'os.write(os.open(sys.argv[1], os.O_WRONLY), b"x" * (100 << 20))'
            assert start_python(source, root / "f").wait() == 0
            if event == "partial_truncation":
                os.truncate(other / "f", 99 << 20)
        if event == "remount":
            cluster.run("remount", root)
        with open(root / "f", "rb") as file, pytest.raises(OSError) as failure:
            os.fsync(file.fileno())
        assert failure.value.errno == errno.ENOSPC

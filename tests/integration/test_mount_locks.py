"""A lock call's result is the lock's state, and a lock ends with its descriptor or its owner."""
import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from conftest import wait_until
from mount_support import pause_processes, start_python

LOCK_FUNCTIONS = pytest.mark.parametrize("lock_name", ["flock", "lockf"])


@pytest.fixture
def open_file():
    with contextlib.ExitStack() as stack:

        def open_descriptor(path, flags=os.O_RDWR):
            descriptor = os.open(path, flags | os.O_CREAT)
            stack.callback(os.close, descriptor)
            return descriptor

        yield open_descriptor


def try_lock(lock_function, descriptor, *arguments):
    try:
        lock_function(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, *arguments)
    except BlockingIOError:
        return False
    return True


def pause_metadata_servers(cluster):
    return pause_processes(*(cluster.get_pid(f"metadata-{index}") for index in range(3)))


def start_worker(source, *arguments, **options):
    header = "import fcntl, signal, threading, time\n"
    return start_python(
        header + source.replace("\n        ", "\n"),
        *arguments,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        **options,
    )


@LOCK_FUNCTIONS
def test_interrupted_call_leaves_no_lock(cluster, mounts, open_file, lock_name):
    contender = open_file(mounts[1] / "file")
    source = """
        def raise_timeout(*_):
            raise TimeoutError
        signal.signal(signal.SIGALRM, raise_timeout)
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        print(flush=True)
        input()
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            getattr(fcntl, sys.argv[2])(descriptor, fcntl.LOCK_EX)
        except TimeoutError:
            print("interrupted", flush=True)
        input()
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
        print(flush=True)
        sys.stdin.read()
        """
    with start_worker(source, mounts[0] / "file", lock_name) as worker:
        worker.stdout.readline()
        with pause_metadata_servers(cluster):
            print(file=worker.stdin, flush=True)
            assert worker.stdout.readline() == "interrupted\n"
        # The reply to a later request shows that the leader has had the interrupted one.
        print(file=worker.stdin, flush=True)
        worker.stdout.readline()
        wait_until(lambda: try_lock(getattr(fcntl, lock_name), contender), timeout_s=15)


def test_two_flock_upgrades_take_turns(mounts):
    source = """
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        print(flush=True)
        sys.stdin.read()
        signal.alarm(30)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        """
    paths = [mount / "file" for mount in mounts]
    with start_worker(source, paths[0]) as first, start_worker(source, paths[1]) as second:
        for worker in (first, second):
            worker.stdout.readline()
        for worker in (first, second):
            worker.stdin.close()
        assert (first.wait(), second.wait()) == (0, 0)


def test_lock_ends_with_holder_that_closed_a_descriptor_during_its_wait(mounts, open_file):
    blocker = open_file(mounts[1] / "file")
    inherited = open_file(mounts[0] / "file")
    fcntl.lockf(blocker, fcntl.LOCK_EX)
    source = """
        descriptor = int(sys.argv[1])
        waiter = threading.Thread(target=fcntl.lockf, args=(descriptor, fcntl.LOCK_EX))
        waiter.start()
        time.sleep(1)
        os.close(os.dup(descriptor))
        print(flush=True)
        waiter.join()
        """
    with start_worker(source, inherited, pass_fds=[inherited]) as worker:
        worker.stdout.readline()
        fcntl.lockf(blocker, fcntl.LOCK_UN)
    wait_until(lambda: try_lock(fcntl.lockf, blocker), timeout_s=15)


def test_lock_of_child_ends_at_its_exit_during_a_metadata_outage(cluster, mounts, open_file):
    contender = open_file(mounts[1] / "file")
    inherited = open_file(mounts[0] / "file")
    source = """
        fcntl.lockf(int(sys.argv[1]), fcntl.LOCK_EX)
        os.write(int(sys.argv[1]), b"x")
        print(flush=True)
        sys.stdin.read()
        """
    with start_worker(source, inherited, pass_fds=[inherited]) as worker:
        worker.stdout.readline()
        with pause_metadata_servers(cluster):
            worker.send_signal(signal.SIGKILL)
            worker.wait()
    wait_until(lambda: try_lock(fcntl.lockf, contender), timeout_s=15)


def test_appenders_lock_the_same_range_from_the_end(mounts, open_file):
    descriptors = []
    for mount in mounts:
        descriptors.append(open_file(mount / "file", os.O_WRONLY | os.O_APPEND))
        os.write(descriptors[-1], b"x" * 100)
    assert try_lock(fcntl.lockf, descriptors[0], 50, 0, os.SEEK_END)
    assert not try_lock(fcntl.lockf, descriptors[1], 50, 0, os.SEEK_END)
    assert try_lock(fcntl.lockf, descriptors[0], 50, 100, os.SEEK_SET)
    assert not try_lock(fcntl.lockf, descriptors[1], 1, 149, os.SEEK_SET)


def count_refusals_after_close(path: Path, contender: int) -> int:
    refusal_count = 0
    for _ in range(200):
        with open(path, "r+b", 0) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            holder.write(b"x")
        refusal_count += not try_lock(fcntl.flock, contender)
        fcntl.flock(contender, fcntl.LOCK_UN)
    return refusal_count


def test_flock_is_free_on_the_same_mount_after_close(mounts, open_file):
    assert count_refusals_after_close(mounts[0] / "file", open_file(mounts[0] / "file")) == 0


def test_flock_is_free_on_another_mount_after_close(mounts, open_file):
    assert count_refusals_after_close(mounts[0] / "file", open_file(mounts[1] / "file")) == 0


@pytest.mark.parametrize("command", [fcntl.F_OFD_GETLK, fcntl.F_OFD_SETLK])
def test_description_lock_is_free_on_another_mount_after_close(mounts, open_file, command):
    lock, unlock = (struct.pack("hhqqi4x", kind, 0, 0, 0, 0) for kind in (fcntl.F_WRLCK, fcntl.F_UNLCK))
    contender = open_file(mounts[1] / "file")
    for _ in range(200):
        with open(mounts[0] / "file", "r+b", 0) as holder:
            fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock)
            assert fcntl.fcntl(contender, fcntl.F_OFD_GETLK, lock) != unlock
            holder.write(b"x")
        assert fcntl.fcntl(contender, command, lock) == (unlock if command == fcntl.F_OFD_GETLK else lock)
        fcntl.fcntl(contender, fcntl.F_OFD_SETLK, unlock)


def test_refusal_does_not_wait_for_flush_of_another_owner(cluster, mounts, open_file):
    fcntl.lockf(open_file(mounts[0] / "file"), fcntl.LOCK_EX)
    contender = open_file(mounts[1] / "file", os.O_RDONLY)
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        for _ in range(60):
            os.write(descriptor, bytes(1 << 20))
        os.kill(os.getpid(), signal.SIGKILL)
        """
    environment = os.environ | {"FAIRFS_JOB": "limited", "FAIRFS_WRITE_BEHIND": "64MiB"}
    cluster.run("job", "set", "limited", "--limit", "1MiB/s")
    try:
        with start_worker(source, mounts[0] / "file", env=environment) as writer:
            assert writer.wait() == -signal.SIGKILL
        start_time = time.monotonic()
        with pytest.raises(BlockingIOError):
            fcntl.lockf(contender, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert time.monotonic() - start_time < 20
    finally:
        cluster.run("job", "set", "limited", "--limit", "1GiB/s")


@pytest.mark.xfail(reason="WRONG24: the kernel does not pass on the locks of a directory", strict=True)
def test_directory_lock_excludes_another_mount(mounts):
    descriptors = [os.open(mount, os.O_RDONLY) for mount in mounts]
    try:
        assert [try_lock(fcntl.flock, descriptor) for descriptor in descriptors] == [True, False]
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


@pytest.mark.xfail(
    strict=False, reason="WRONG7: the kernel checks a range from SEEK_END against its old size"
)
def test_appender_locks_the_bytes_that_another_mount_has_appended(mounts, open_file):
    descriptors = [open_file(mount / "file", os.O_WRONLY | os.O_APPEND) for mount in mounts]
    os.write(descriptors[0], b"x")
    os.write(descriptors[1], b"x" * 100)
    assert try_lock(fcntl.lockf, descriptors[0], 50, -50, os.SEEK_END)

"""POSIX behaviour on one mount and across two."""
import errno
import fcntl
import json
import mmap
import os
import shutil
import signal
import stat
import subprocess
import sys
import time

import pytest
from conftest import wait_until
from mount_support import mount_cluster, run_shell, start_python

NOBODY = 65534


def expect_errno(expected, function, *arguments):
    with pytest.raises(OSError) as failure:
        function(*arguments)
    assert failure.value.errno == expected


def test_open_descriptor_on_other_mount_sees_data_and_size(mounts):
    with open(mounts[0] / "f", "wb", 0) as writer, open(mounts[1] / "f", "rb", 0) as reader:
        for offset in (0, 100_000, 3 << 20, 41 << 40):
            os.pwrite(writer.fileno(), b"data", offset)
            assert os.pread(reader.fileno(), 10, offset) == b"data"
            assert os.fstat(reader.fileno()).st_size == reader.seek(0, os.SEEK_END) == offset + 4
        assert os.pread(reader.fileno(), 4, 1 << 40) == bytes(4)
        writer.truncate(2)
        writer.truncate(6)
        assert os.pread(reader.fileno(), 10, 0) == b"da\0\0\0\0"


def test_owners_modes_and_times(mounts):
    path = mounts[0] / "f"
    with open(path, "wb", 0) as file:
        file.write(b"x")
        os.chown(path, 12, 34)
        os.chmod(path, 0o640)
        os.utime(path, ns=(5, 1_000_000_007))
    result = (mounts[1] / "f").stat()
    assert (result.st_uid, result.st_gid, result.st_mode) == (12, 34, stat.S_IFREG | 0o640)
    assert (result.st_atime_ns, result.st_mtime_ns) == (5, 1_000_000_007)
    path.write_bytes(b"y")
    assert abs((mounts[1] / "f").stat().st_mtime - time.time()) < 60


def test_other_user_is_bound_by_permissions(mounts):
    run_shell(
        "echo secret > private; chmod 600 private; echo team > shared; chgrp 77 shared; chmod 640 shared",
        mounts[0],
    )
    user = {"user": NOBODY, "group": NOBODY, "extra_groups": [77]}
    assert run_shell(
        "cat shared; cat private || echo denied; touch new || echo denied", mounts[1], **user
    ).split() == ["team", "denied", "denied"]


def test_links_rename_and_exclusive_create(mounts):
    first, second = mounts
    (first / "f").write_text("one")
    os.link(first / "f", first / "hard")
    os.symlink("f", first / "soft")
    assert (second / "hard").stat().st_nlink == 2 and (second / "soft").read_text() == "one"
    expect_errno(errno.EEXIST, os.open, second / "f", os.O_CREAT | os.O_EXCL)
    (second / "g").write_text("two")
    os.rename(second / "g", second / "f")
    assert [(first / name).read_text() for name in ("f", "soft", "hard")] == ["two", "two", "one"]


def test_unlinked_file_stays_usable_while_open(mounts):
    with open(mounts[0] / "f", "w+b", 0) as file:
        file.write(b"before")
        (mounts[1] / "f").unlink()
        file.write(b" after")
        assert os.pread(file.fileno(), 20, 0) == b"before after"
        assert os.fstat(file.fileno()).st_nlink == 0
    assert os.listdir(mounts[0]) == []


def test_special_files_allocation_and_refusals(mounts):
    path = mounts[0] / "f"
    os.mknod(path, stat.S_IFREG | 0o600)
    os.mkfifo(mounts[0] / "fifo")
    assert (mounts[1] / "fifo").is_fifo()
    expect_errno(errno.ENAMETOOLONG, os.mkdir, mounts[0] / ("n" * 256))
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, 5000)
        os.posix_fallocate(file.fileno(), 0, 10)
    assert (mounts[1] / "f").read_bytes() == bytes(5000)
    assert (
        subprocess.run(["fallocate", "--punch-hole", "--length=10", path], capture_output=True).returncode
        != 0
    )
    usage = os.statvfs(path)
    assert 0 < usage.f_bavail <= usage.f_blocks


def test_extended_attributes(mounts):
    os.setxattr(mounts[0], "user.units", b"kelvin")
    assert os.listxattr(mounts[1]) == ["user.units"] and os.getxattr(mounts[1], "user.units") == b"kelvin"
    expect_errno(errno.EEXIST, os.setxattr, mounts[1], "user.units", b"", os.XATTR_CREATE)
    expect_errno(errno.EOPNOTSUPP, os.setxattr, mounts[1], "trusted.x", b"")
    os.removexattr(mounts[1], "user.units")
    expect_errno(errno.ENODATA, os.getxattr, mounts[0], "user.units")


def test_large_directory_lists_each_name_once(mounts):
    run_shell("seq 3000 | xargs -P16 -n100 touch", mounts[0])
    assert sorted(os.listdir(mounts[1]), key=int) == [str(number) for number in range(1, 3001)]


def test_mappings_and_executables(mounts):
    (mounts[0] / "f").write_bytes(bytes(10_000))
    with open(mounts[0] / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[5000:5005] = b"first"
        assert (
            start_python(
                """
            import mmap
            mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
            mapping[5005:5010] = mapping[5000:5005]""",
                mounts[0] / "f",
            ).wait()
            == 0
        )
        assert mapping[5005:5010] == b"first"
        mapping.flush()
        assert (mounts[1] / "f").read_bytes()[5000:5010] == b"firstfirst"
    shutil.copy("/bin/echo", mounts[0])
    assert run_shell("./echo runs", mounts[1]) == "runs\n"


@pytest.mark.parametrize("lock_name", ["flock", "lockf"])
def test_lock_excludes_other_mount_until_holder_dies(mounts, lock_name):
    lock = getattr(fcntl, lock_name)
    holder = start_python(
        f"""
        import fcntl, time
        fcntl.{lock_name}(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        print(flush=True)
        time.sleep(600)""",
        mounts[0] / "f",
        stdout=subprocess.PIPE,
    )
    holder.stdout.readline()
    with open(mounts[1] / "f", "r+b") as file:
        expect_errno(errno.EAGAIN, lock, file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        holder.kill()
        lock(file, fcntl.LOCK_EX)
    holder.wait()


def test_range_locks_conflict_only_where_they_overlap(mounts):
    with open(mounts[0] / "f", "w+b") as first, open(mounts[1] / "f", "r+b") as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 10, 0)
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 10)
        expect_errno(errno.EAGAIN, fcntl.lockf, second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 9)
        # The handler is explicit, because a shell's background job inherits SIGINT as ignored.
        waiter = start_python(
            """
            import fcntl, signal
            signal.signal(signal.SIGINT, lambda *_: sys.exit(3))
            file = open(sys.argv[1], "r+")
            print(flush=True)
            fcntl.lockf(file, fcntl.LOCK_EX)""",
            mounts[1] / "f",
            stdout=subprocess.PIPE,
        )
        waiter.stdout.readline()
        time.sleep(0.5)
        waiter.send_signal(signal.SIGINT)
        assert waiter.wait(timeout=30) == 3


def test_appenders_on_two_mounts_beside_follower_and_listing(mounts):
    (mounts[0] / "log").touch()
    appenders = [
        start_python(
            """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
        for index in range(100):
            os.write(descriptor, f"{sys.argv[2]} {index} {'x' * 1500}\\n".encode())""",
            mounts[number % 2] / "log",
            number,
        )
        for number in range(4)
    ]
    followed = b""
    with open(mounts[1] / "log", "rb", 0) as follower:
        while any(appender.poll() is None for appender in appenders):
            followed += follower.read()
            assert os.listdir(mounts[0]) == ["log"]
        followed += follower.read()
    assert followed == (mounts[0] / "log").read_bytes()
    lines = [line.split() for line in followed.decode().splitlines()]
    for number in range(4):
        assert [int(line[1]) for line in lines if line[0] == str(number)] == list(range(100))


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_many_processes_write_one_growing_file(mounts, access_mode):
    (mounts[0] / "f").touch()
    writers = [
        start_python(
            """
        descriptor, rank = os.open(sys.argv[1], int(sys.argv[2])), int(sys.argv[3])
        print(os.fstat(descriptor).st_ino, flush=True)
        sys.stdin.read()
        for index in range(8):
            os.pwrite(descriptor, bytes([rank]) * 65536, (index * 16 + rank) * 65536)""",
            mounts[0] / "f",
            access_mode,
            rank,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for rank in range(16)
    ]
    assert {int(writer.stdout.readline()) for writer in writers} == {(mounts[0] / "f").stat().st_ino}
    for writer in writers:
        writer.stdin.close()
    assert [writer.wait() for writer in writers] == [0] * 16
    assert (mounts[1] / "f").read_bytes() == b"".join(bytes([rank]) * 65536 for rank in range(16)) * 8


def test_brief_concurrent_opens_for_writing_never_fail(mounts):
    (mounts[0] / "f").touch()
    openers = [
        start_python(
            """
        import random, time
        generator = random.Random(sys.argv[2])
        for _ in range(300):
            os.close(os.open(sys.argv[1], os.O_WRONLY))
            time.sleep(generator.uniform(0, 0.015))""",
            mounts[0] / "f",
            seed,
        )
        for seed in range(6)
    ]
    assert [opener.wait() for opener in openers] == [0] * 6


def test_late_opener_of_growing_file_sees_writes_of_both_mounts(mounts):
    with open(mounts[0] / "f", "wb", 0) as first, open(mounts[1] / "f", "r+b", 0) as remote:
        with start_python(
            """
            descriptor = os.open(sys.argv[1], os.O_WRONLY)
            print(os.pwrite(descriptor, b"a", 0), os.pwrite(descriptor, b"b", 1), flush=True)
            sys.stdin.read()""",
            mounts[0] / "f",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as second:
            assert second.stdout.readline() == "1 1\n"
            os.pwrite(first.fileno(), b"c", 2)
            os.pwrite(remote.fileno(), b"end", 100_000)
            with open(mounts[0] / "f", "rb") as late:
                mapping = mmap.mmap(late.fileno(), 0, prot=mmap.PROT_READ)
            assert (mounts[0] / "f").stat().st_size == 100_003  # This lookup must not shrink the mapping.
            with mapping:
                assert mapping[:] == b"abc".ljust(100_000, b"\0") + b"end"


def test_noalias_shares_mappings_of_file_opened_while_empty(cluster):
    with mount_cluster(cluster, cluster.directory / "noalias", "-o", "noexec,noalias") as root:
        with open(root / "shared", "w+b", 0) as file:
            with start_python(
                """
                import mmap
                descriptor = os.open(sys.argv[1], os.O_RDWR)
                print(flush=True)
                sys.stdin.read()
                mmap.mmap(descriptor, 2)[1:] = b"b" """,
                root / "shared",
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            ) as other:
                other.stdout.readline()
                file.truncate(2)
                mapping = mmap.mmap(file.fileno(), 2)
                mapping[:1] = b"a"
            with mapping:
                assert other.returncode == 0 and mapping[:] == b"ab"


def test_write_behind_is_visible_locally_at_once_and_remotely_after_close(mounts):
    assert (
        start_python(
            """
        with open(sys.argv[1], "wb", 0) as file:
            for index in range(200):
                file.write(bytes([index]) * 50000)
            assert os.stat(sys.argv[1]).st_size == 200 * 50000
            file.write(b"end")
            assert open(sys.argv[1], "rb").read()[-3:] == b"end" """,
            mounts[0] / "f",
            env={"FAIRFS_WRITE_BEHIND": "4MiB"},
        ).wait()
        == 0
    )
    assert (mounts[1] / "f").read_bytes() == b"".join(bytes([index]) * 50000 for index in range(200)) + b"end"


def test_redirected_output_is_charged_to_exported_job(cluster, mounts):
    """Only the disks that have served a job report its weight."""

    def is_job_served():
        jobs = json.loads(cluster.run("top", "--json", "--interval", 1).stdout)["jobs"]
        return any(job["name"] == "exported" and job["weight"] for job in jobs)

    program = "import os, time\nwhile os.write(1, bytes(4096)): time.sleep(0.02)"
    script = 'export FAIRFS_JOB=exported; exec "$0" -I -c "$1" > "$2"'
    with subprocess.Popen(["bash", "-c", script, sys.executable, program, mounts[0] / "output"]) as writer:
        try:
            wait_until(is_job_served, timeout_s=40)
        finally:
            writer.kill()


def test_job_comes_from_environment(cluster, mounts):
    run_shell(
        "FAIRFS_JOB=named dd if=/dev/zero of=f count=1; SLURM_JOB_ID=77 cat f", mounts[0], errors="ignore"
    )
    wait_until(lambda: {"named", "slurm.77"} <= set(cluster.run("job", "list").stdout.split()))

"""Large calls, write-behind settings and read-ahead through the mount."""
import fcntl
import os
import random
import select
import signal
import subprocess
import time
from pathlib import Path

import pytest
from conftest import wait_until_repeatable
from mount_support import mount_cluster, start_python
from test_mount_caches import count_requests
from test_mount_coherence import pause_processes

MIB = 1 << 20
PAGE_LIMIT = Path("/proc/sys/fs/fuse/max_pages_limit")
WRITE_BEHIND_ATTRIBUTE = "user.fairfs.write_behind"


def read_page_limit() -> int:
    with PAGE_LIMIT.open() as setting:
        fcntl.flock(setting, fcntl.LOCK_SH)  # Another test may be mounting.
        return int(setting.read())


@pytest.mark.skipif(
    not os.access(PAGE_LIMIT, os.W_OK) or read_page_limit() != 256,
    reason="needs root, and Linux 6.13 with its default limit",
)
def test_large_call_takes_few_kernel_requests(mounts):
    assert read_page_limit() == 256
    data = random.Random(1).randbytes(60 * MIB + 5)
    with open(mounts[0] / "f", "wb", 0) as writer, open(mounts[1] / "f", "rb", 0) as reader:
        with count_requests(mounts[0]) as write_counts, count_requests(mounts[1]) as read_counts:
            assert os.pwrite(writer.fileno(), data, 3) == len(data)
            assert os.pread(reader.fileno(), len(data) + 9, 3) == data
    assert write_counts["kernel"] < 30 and read_counts["kernel"] < 30  # Over 60 with requests of 1 MiB.


def is_written_behind(cluster, path: Path, variables: dict[str, str], timeout_s: float) -> bool:
    """Return whether a write to `path` ends within `timeout_s` while the storage servers are stopped."""
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        print(flush=True)
        input()
        os.write(descriptor, b"data")
        print(flush=True)"""
    with start_python(source, path, env=variables, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
            print(file=writer.stdin, flush=True)
            has_ended = bool(select.select([writer.stdout], [], [], timeout_s)[0])
        assert writer.wait() == 0
    assert path.read_bytes() == b"data"
    return has_ended


def test_write_behind_comes_from_the_process_then_the_file_then_the_mount(cluster, mounts, tmp_path):
    for name, value in (("on", b"1MiB"), ("off", b"0")):
        (mounts[0] / name).mkdir()
        os.setxattr(mounts[0] / name, WRITE_BEHIND_ATTRIBUTE, value)
    (mounts[1] / "on/inner").mkdir()
    (mounts[1] / "on/inner/existing").touch()
    with mount_cluster(cluster, tmp_path / "mount", "-o", "write_behind=8MiB") as root:
        buffered = root / mounts[0].name
        for path in (mounts[0] / "on/inner/new", mounts[0] / "on/inner/existing", buffered / "new"):
            assert is_written_behind(cluster, path, {}, timeout_s=20), path
        for path, variables in [
            (mounts[0] / "default", {}),
            (buffered / "off/new", {}),
            (buffered / "on/new", {"FAIRFS_WRITE_BEHIND": "0"}),
        ]:
            assert not is_written_behind(cluster, path, variables, timeout_s=0.3), path
    refused = cluster.run("mount", tmp_path / "mount", "-o", "write_behind=much", check=False)
    assert refused.returncode == 1 and "write_behind" in refused.stderr


def list_block_rows(plane_count: int) -> list[int]:
    """Return the offsets of one rank's rows of 5,000 bytes in a 3D array."""
    return [(plane * 100 + row) * 20_000 + 5000 for plane in range(plane_count) for row in range(25, 50)]


@pytest.mark.parametrize("was_written_here", [False, True])
def test_strided_reads_are_fetched_ahead_and_never_stale(mounts, was_written_here):
    data = random.Random(1).randbytes(24_000_000)
    offsets = list_block_rows(12)

    def read_with_few_misses() -> bool:
        """A lease that expires on a loaded machine makes one attempt fail."""
        with open(mounts[0] / "f", "wb", 0) as writer:
            if was_written_here:
                with open(mounts[1] / "f", "r+b", 0) as second_writer:
                    second_writer.write(data[:100])
            writer.write(data)
        with open(mounts[1] / "f", "rb", 0) as reader, count_requests(mounts[1]) as counts:
            for offset in offsets:
                assert os.pread(reader.fileno(), 5000, offset) == data[offset : offset + 5000]
        return counts["read"] < len(offsets) / 4

    wait_until_repeatable(read_with_few_misses)
    (mounts[0] / "g").write_bytes(data)
    with open(mounts[1] / "g", "rb", 0) as reader:
        for offset in offsets[:100]:
            assert os.pread(reader.fileno(), 5000, offset) == data[offset : offset + 5000]
        with open(mounts[0] / "g", "r+b", 0) as writer:
            for offset in offsets[100:110]:
                os.pwrite(writer.fileno(), b"new", offset)
                assert os.pread(reader.fileno(), 5000, offset) == b"new" + data[offset + 3 : offset + 5000]


def test_reader_that_waits_for_read_ahead_can_be_killed(cluster, mounts):
    (mounts[0] / "f").write_bytes(bytes(40 * MIB))
    source = """
        with open(sys.argv[1], "rb", 0) as file:
            for index in range(400):
                if index == 5:
                    print(flush=True)
                    input()
                file.read(100_000)"""
    with start_python(source, mounts[1] / "f", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        reader.stdout.readline()
        with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
            print(file=reader.stdin, flush=True)
            time.sleep(0.3)
            reader.kill()
            assert reader.wait(20) == -signal.SIGKILL

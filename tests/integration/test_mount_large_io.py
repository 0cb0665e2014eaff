"""Large calls, write-behind settings and read-ahead through the mount."""
import os
import random
import select
import subprocess
from pathlib import Path

import pytest
from mount_support import mount_cluster, start_python
from test_mount_caches import count_requests
from test_mount_coherence import pause_processes

MIB = 1 << 20
PAGE_LIMIT = Path("/proc/sys/fs/fuse/max_pages_limit")
WRITE_BEHIND_ATTRIBUTE = "user.fairfs.write_behind"


@pytest.mark.skipif(not os.access(PAGE_LIMIT, os.W_OK), reason="needs root and Linux 6.13")
def test_large_call_takes_few_kernel_requests(mounts):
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

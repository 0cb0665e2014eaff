"""copy_file_range, which cp uses, within one mount."""
import errno
import mmap
import os
import random
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster
from mount_support import mount_cluster, run_shell
from test_mount_caches import count_requests

MIB = 1 << 20


def test_copy_of_a_sparse_file_takes_few_requests(mounts: list[Path]) -> None:
    with open(mounts[1] / "source", "wb", 0) as source:
        for offset in range(0, 40 * MIB, 5 * MIB):
            os.pwrite(source.fileno(), random.Random(offset).randbytes(MIB + 7), offset)
    expected = (mounts[1] / "source").read_bytes()
    with count_requests(mounts[0]) as counts:
        with open(mounts[0] / "source", "rb", 0) as source, open(mounts[0] / "copy", "w+b", 0) as copy:
            assert os.copy_file_range(source.fileno(), copy.fileno(), 100 * MIB) == len(expected)
            assert os.copy_file_range(source.fileno(), copy.fileno(), 100 * MIB) == 0
            assert copy.seek(0, os.SEEK_END) == len(expected)
            assert (mounts[1] / "copy").read_bytes() == expected
    assert counts["kernel"] < 50  # The kernel's own copy takes over 800.


def test_cp_replaces_a_file_that_another_mount_has_cached(mounts: list[Path]) -> None:
    data = random.Random(1).randbytes(MIB + 1)
    (mounts[0] / "source").write_bytes(data)
    (mounts[0] / "copy").write_bytes(b"old" * MIB)
    with open(mounts[1] / "copy", "rb", 0) as reader:
        assert reader.read(3) == b"old"
        run_shell("cp source copy", mounts[0])
        assert os.pread(reader.fileno(), 4 * MIB, 0) == data


@pytest.mark.parametrize("is_mapped", [False, True])
def test_copies_within_one_file_match_a_model(mounts: list[Path], is_mapped: bool) -> None:
    generator = random.Random(2)
    expected = bytearray(generator.randbytes(300_000))
    (mounts[0] / "f").write_bytes(expected)
    with open(mounts[0] / "f", "r+b", 0) as file, mmap.mmap(file.fileno(), len(expected)) as mapping:
        for _ in range(20):
            length, source_offset = generator.randrange(1, 50_000), generator.randrange(50_000)
            offset = generator.randrange(100_001, len(expected) + 10_000)
            if is_mapped and offset < len(mapping):
                mapping[offset - 1] = expected[offset - 1] = generator.randrange(256)
            assert os.copy_file_range(file.fileno(), file.fileno(), length, source_offset, offset) == length
            expected += bytes(max(offset - len(expected), 0))
            expected[offset : offset + length] = expected[source_offset : source_offset + length]
        mapping.flush()
        assert file.seek(0, os.SEEK_END) == len(expected)
    assert [(mount / "f").read_bytes() for mount in mounts] == [expected] * 2


def test_copy_to_full_disks_reports_the_error(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a") as root:
        with open(root / "source", "w+b", 0) as source, open(root / "copy", "wb", 0) as copy:
            source.truncate(200 * MIB)
            with pytest.raises(OSError) as error:
                while os.copy_file_range(source.fileno(), copy.fileno(), 200 * MIB):
                    continue
    assert error.value.errno == errno.ENOSPC

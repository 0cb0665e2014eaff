"""What the mount answers without the servers, by its request counts, and that changes still show at once."""
import contextlib
import os
import random
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Cluster, wait_until, wait_until_repeatable
from mount_support import run_shell

NOBODY = 65534


def read_request_counts(directory: Path) -> dict[str, int]:
    text = os.getxattr(directory.parent, "user.fairfs.request_counts").decode()
    return {name: int(value) for name, value in (field.split("=") for field in text.split())}


@contextlib.contextmanager
def count_requests(directory: Path) -> Iterator[dict[str, int]]:
    """Yield a dictionary that afterwards holds the requests of the mount during the block."""
    counts = read_request_counts(directory)
    yield counts
    counts.update({name: value - counts[name] for name, value in read_request_counts(directory).items()})


def wait_until_cached(directory: Path, script: str) -> str:
    """Repeat `script` until it needs no server. A changed inode is leased again after a second."""
    outputs = []

    def run_script() -> bool:
        with count_requests(directory) as counts:
            outputs.append(run_shell(script, directory))
        return counts["metadata"] == counts["read"] == 0

    wait_until(run_script)
    return outputs[-1]


@pytest.mark.parametrize(
    "change, expected",
    [
        ("printf new | dd of=d/f conv=notrunc", "f link d/f new"),
        ("printf er >> d/f", "f link d/f older"),
        ("truncate -s 1 d/f", "f link d/f o"),
        ("printf new > d/g; mv d/g d/f", "f link d/f new"),
        ("rm d/f", "link d/f"),
        ("printf er > d/missing", "f link missing d/f older"),
        ("ln -sf other d/link", "f link other old"),
    ],
)
@pytest.mark.parametrize("changer_index", [0, 1])
def test_cached_tree_needs_no_server_and_shows_change(
    mounts: list[Path], changer_index: int, change: str, expected: str
) -> None:
    run_shell("mkdir d; printf old > d/f; ln -s d/f d/link", mounts[1])
    script = "ls d; readlink d/link; cat d/f d/missing || true"
    assert wait_until_cached(mounts[0], script).split() == "f link d/f old".split()
    run_shell(change, mounts[changer_index])
    assert run_shell(script, mounts[0]).split() == expected.split()


def test_cached_file_is_refused_to_other_user_after_chmod(mounts: list[Path]) -> None:
    run_shell("mkdir d; echo text > d/f", mounts[1])
    script = "cat d/f || echo denied"
    outputs = {"true": "text", "chmod 600 d/f": "denied", "chmod 644 d/f; chmod 700 d": "denied"}
    for change, expected in outputs.items():
        wait_until_cached(mounts[0], script)
        run_shell(change, mounts[1])
        assert run_shell(script, mounts[0], user=NOBODY, group=NOBODY).strip() == expected


def test_cached_read_updates_old_access_time(mounts: list[Path]) -> None:
    (mounts[1] / "f").write_text("text")
    wait_until_cached(mounts[0], "cat f")
    os.utime(mounts[1] / "f", (0, 0))
    (mounts[0] / "f").read_text()
    wait_until(lambda: (mounts[1] / "f").stat().st_atime > time.time() - 600)


def test_kept_handle_does_not_keep_removed_file(cluster: Cluster, mounts: list[Path]) -> None:
    (mounts[1] / "f").write_text("text")
    wait_until_cached(mounts[0], "cat f")
    free_count = os.statvfs(mounts[1]).f_ffree
    (mounts[1] / "f").unlink()
    wait_until(lambda: os.statvfs(mounts[1]).f_ffree > free_count)


@pytest.mark.parametrize("size", [0, 65_536, 1_000_003, 5_000_003])
def test_reads_through_cache_match_file(mounts: list[Path], size: int) -> None:
    generator = random.Random(size)
    data = generator.randbytes(size)
    (mounts[1] / "f").write_bytes(data)
    with open(mounts[0] / "f", "rb", 0) as file:
        for _ in range(40):
            offset, length = generator.randrange(size + 10), generator.randrange(1, 150_000)
            for position in range(offset, offset + 4 * length, length):
                assert os.pread(file.fileno(), length, position) == data[position : position + length]


def test_long_listing_takes_few_requests(mounts: list[Path]) -> None:
    run_shell("seq 300 | xargs touch", mounts[1])

    def list_with_few_requests() -> bool:
        os.utime(mounts[1])
        time.sleep(1.1)
        with count_requests(mounts[0]) as counts:
            assert len(run_shell("ls -l", mounts[0]).splitlines()) == 301
        return counts["metadata"] < 10

    wait_until(list_with_few_requests)


def test_many_lookups_in_one_directory_take_few_requests(mounts: list[Path]) -> None:
    def look_up_with_few_requests() -> bool:
        directory = Path(tempfile.mkdtemp(dir=mounts[1])).name
        run_shell("seq 200 | xargs touch", mounts[1] / directory)
        time.sleep(1.1)
        with count_requests(mounts[0]) as counts:
            names = [index for index in range(400) if (mounts[0] / directory / str(index)).exists()]
        assert names == list(range(1, 201))
        return counts["metadata"] < 100

    wait_until(look_up_with_few_requests)


def test_files_that_are_read_in_order_are_read_ahead(mounts: list[Path]) -> None:
    """The files that are only read ahead keep their access time, and show later changes."""
    names = [f"{index:02}" for index in range(60)]

    def read_with_few_misses() -> bool:
        written = Path(tempfile.mkdtemp(dir=mounts[1]))
        directory = mounts[0] / written.name
        for name in random.Random(1).sample(names, len(names)):
            (written / name).write_text(name)
            os.utime(written / name, (0, 0))
        wait_until_cached(mounts[0], f"ls {written.name}")
        with count_requests(mounts[0]) as counts:
            for name in names[:40]:
                assert (directory / name).read_text() == name
                time.sleep(0.02)
        assert [(written / name).stat().st_atime for name in names[40:]] == [0] * 20
        (written / "40").write_text("new")
        (written / "42").rename(written / "41")
        assert [(directory / name).read_text() for name in ["40", "41"]] == ["new", "42"]
        return counts["read"] < 20

    wait_until_repeatable(read_with_few_misses)


def test_create_takes_two_metadata_requests(mounts: list[Path]) -> None:
    """They are the open and the close. An expiry of the leases adds some, so the attempt may be repeated."""

    def create_with_few_requests() -> bool:
        directory = Path(tempfile.mkdtemp(dir=mounts[0]))
        with count_requests(mounts[0]) as counts:
            for index in range(100):
                os.close(os.open(directory / str(index), os.O_CREAT | os.O_WRONLY))
        return counts["metadata"] < 250

    wait_until_repeatable(create_with_few_requests)


def test_own_and_other_changes_of_directory_are_seen(mounts: list[Path]) -> None:
    generator = random.Random(1)
    names = [str(index) for index in range(6)]
    expected: set[str] = set()
    for step in range(150):
        name, changer = generator.choice(names), mounts[1 if step % 50 == 49 else 0]
        if name in expected:
            (changer / name).unlink()
        else:
            (changer / name).write_bytes(b"")
        expected ^= {name}
        assert {name for name in names if (mounts[0] / name).exists()} == expected
        assert mounts[0].stat().st_size == len(expected)
        if step % 7 == 0:
            assert set(os.listdir(mounts[0])) == expected
        if step % 50 == 49:
            wait_until_cached(mounts[0], "stat .")


def test_concurrent_changes_of_directory_leave_no_stale_name(mounts: list[Path]) -> None:
    def toggle_name(name: str) -> None:
        for _ in range(50):
            (mounts[0] / name).write_bytes(b"")
            assert (mounts[0] / name).exists() and name in os.listdir(mounts[0])
            (mounts[0] / name).unlink()
            assert not (mounts[0] / name).exists() and name not in os.listdir(mounts[0])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(toggle_name, "abcd"))


def test_time_set_before_close_is_kept(mounts: list[Path]) -> None:
    with open(mounts[0] / "f", "wb", 0) as file:
        file.write(b"data")
        os.utime(file.fileno(), (5, 7))
    wait_until_cached(mounts[1], "stat f")
    result = (mounts[1] / "f").stat()
    assert (result.st_size, result.st_mtime) == (4, 7)


@pytest.mark.parametrize("changer_index", [0, 1])
def test_rename_of_directory_waits_for_kernel_entries(mounts: list[Path], changer_index: int) -> None:
    """A kernel before Linux 6.5 keeps entries only in directories that have not changed for 5 s."""
    for index in range(20):
        (mounts[1] / f"{index}/old").mkdir(parents=True)
    time.sleep(5.1)
    for index in range(20):
        assert (mounts[0] / f"{index}/old").exists()
        (mounts[changer_index] / f"{index}/old").rename(mounts[changer_index] / f"{index}/new")
        assert not (mounts[0] / f"{index}/old").exists()


@pytest.mark.parametrize("prefix", ["", "setarch --addr-no-randomize"])
def test_each_execution_of_a_program_has_its_own_settings(mounts: list[Path], prefix: str) -> None:
    """Only the value of the variable differs, and the second one is invalid."""
    script = f"for value in 0 x; do {prefix} env -i FAIRFS_WRITE_BEHIND=$value tee f < /dev/null; done"
    assert "Invalid argument" in run_shell(f"({script}) 2>&1 || true", mounts[0])


def test_hard_links_share_one_kernel_inode(mounts: list[Path]) -> None:
    """Consecutive lookups of two links must not be taken for the two names of a rename."""
    run_shell("echo text > f; ln f g", mounts[0])
    script = "exec 3< g; (cat g; stat f g) > /dev/null; readlink /proc/self/fd/3"
    assert wait_until_cached(mounts[0], script).strip() == str(mounts[0] / "g")

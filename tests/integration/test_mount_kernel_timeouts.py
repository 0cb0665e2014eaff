"""Names and attributes that the kernel serves without a request, beside changes and a paused mount."""
import ctypes
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import wait_until
from harness.processes import find_mount_processes, pause_processes
from mount_support import run_shell
from test_mount_caches import count_requests
from test_mount_races import get_outcome

# The entries of a directory get the longest timeout once it has not changed for this long.
STABLE_TIME_S = 1


def make_stable_directories(mounts: list[Path], script: str, count: int) -> list[str]:
    """Run `script` in `count` new directories, and return their names."""
    names = [str(index) for index in range(count)]
    run_shell(f"for name in {' '.join(names)}; do mkdir $name; (cd $name; {script}); done", mounts[1])
    time.sleep(STABLE_TIME_S)
    return names


def wait_until_kernel_caches(root: Path, name: str) -> None:
    def is_cached() -> bool:
        with count_requests(root) as counts:
            for _ in range(100):
                os.lstat(root / name)
        return counts["kernel"] < 20

    wait_until(is_cached)


def describe_file(path: Path) -> tuple[int, int, int] | None:
    """Return the size, the permissions and the link count."""
    try:
        status = os.lstat(path)
    except FileNotFoundError:
        return None
    return status.st_size, status.st_mode & 0o777, status.st_nlink


@pytest.mark.parametrize("changer_index", [0, 1])
def test_cached_file_shows_change(mounts: list[Path], changer_index: int) -> None:
    changes = {
        "rm d/f": None,
        "mv d/f g": None,
        "mv d e": None,
        "mv h d/f": (1, 0o644, 1),
        "printf x >> d/f": (4, 0o644, 1),
        "chmod 600 d/f": (3, 0o600, 1),
        "ln d/f g": (3, 0o644, 2),
        "ln d/f g; rm d/f": None,
    }
    names = make_stable_directories(mounts, "umask 22; mkdir d; printf old > d/f; printf x > h", len(changes))
    for name, (change, expected) in zip(names, changes.items()):
        wait_until_kernel_caches(mounts[0], f"{name}/d/f")
        run_shell(change, mounts[changer_index] / name)
        assert describe_file(mounts[0] / name / "d/f") == expected, change


def test_renamed_entry_loses_its_timeout(mounts: list[Path]) -> None:
    """The kernel moves the entry to a directory that has no other entry with a timeout."""
    for name in make_stable_directories(mounts, "mkdir d e; touch d/f", 5):
        wait_until_kernel_caches(mounts[0], f"{name}/d/f")
        (mounts[0] / name / "d/f").rename(mounts[0] / name / "e/f")
        (mounts[1] / name / "e/f").rename(mounts[1] / name / "e/g")
        assert not (mounts[0] / name / "e/f").exists()


@pytest.mark.parametrize("script", ["touch source", "mkdir source"])
def test_one_of_two_renames_of_cached_entry_succeeds(mounts: list[Path], script: str) -> None:
    """The kernel reports success without a request if the destination is already the source's inode."""
    barrier = threading.Barrier(len(mounts))

    def rename_source(directory: Path, delay_s: float) -> str:
        os.lstat(directory / "source")
        barrier.wait()
        time.sleep(delay_s)
        return get_outcome(os.rename, directory / "source", directory / "destination")

    with ThreadPoolExecutor(len(mounts)) as pool:
        for index, name in enumerate(make_stable_directories(mounts, script, 50)):
            outcomes = pool.map(rename_source, [root / name for root in mounts], [index * 1e-5, 0])
            assert sorted(outcomes) == ["ENOENT", "success"]


@pytest.mark.parametrize("script", ["touch a b c", "touch f; ln -s f a; ln -s f b; ln -s f c"])
def test_cached_name_stays_usable_while_it_is_replaced(mounts: list[Path], script: str) -> None:
    """The removal of `a` makes the kernel repeat a walk just before `b` is replaced."""

    def change_names(directory: Path) -> None:
        (directory / "a/a").unlink()
        time.sleep(0.005)
        (directory / "b/c").rename(directory / "b/b")

    names = make_stable_directories(mounts, f"mkdir a b; (cd a; {script}); cd b; {script}", 20)
    with ThreadPoolExecutor(1) as pool:
        for name in names:
            removed, replaced = mounts[0] / name / "a/a", mounts[0] / name / "b/b"
            assert replaced.exists() and removed.exists()
            changes = pool.submit(change_names, mounts[1] / name)
            while get_outcome(os.stat, removed) == "success":
                continue
            while not changes.done():
                replaced.stat()
            changes.result()


def call_beside_replacement(mounts: list[Path], call: Callable[[Path], int]) -> set[int]:
    """Return the results of `call` for files of 2 bytes that a file of 3 bytes replaces meanwhile."""
    process_id, _ = find_mount_processes(mounts[0].parent)
    results = set()
    with ThreadPoolExecutor(1) as pool:
        for name in make_stable_directories(mounts, "printf 1 > f; printf 333 > new", 10):
            path, directory = mounts[0] / name / "f", mounts[1] / name
            os.close(os.open(path, os.O_PATH))  # A lookup without a getattr.
            with open(directory / "f", "ab") as file:
                file.write(b"2")
            os.kill(process_id, signal.SIGSTOP)
            threading.Timer(0.06, os.kill, (process_id, signal.SIGCONT)).start()
            rename = pool.submit(os.rename, directory / "new", directory / "f")
            time.sleep(0.04)
            results.add(call(path))
            rename.result()
    return results


def test_stat_of_replaced_file_returns_no_attributes_of_earlier_call(mounts: list[Path]) -> None:
    assert call_beside_replacement(mounts, lambda path: path.stat().st_size) <= {2, 3}


def test_watch_of_replaced_file_succeeds(mounts: list[Path]) -> None:
    """The kernel does not repeat this call after ESTALE."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open(libc.inotify_init(), "rb", 0) as events:

        def add_watch(path: Path) -> int:
            return ctypes.get_errno() if libc.inotify_add_watch(events.fileno(), bytes(path), 1) < 0 else 0

        assert call_beside_replacement(mounts, add_watch) == {0}


@pytest.mark.parametrize("process_index", [0, 1], ids=["daemon", "agent"])
def test_paused_process_leaves_no_removed_name(mounts: list[Path], process_index: int) -> None:
    name, = make_stable_directories(mounts, "touch f", 1)
    process_id = find_mount_processes(mounts[0].parent)[process_index]
    wait_until_kernel_caches(mounts[0], f"{name}/f")
    with ThreadPoolExecutor(1) as pool, pause_processes(process_id):
        (mounts[1] / name / "f").rename(mounts[1] / name / "g")
        pending_stat = pool.submit(describe_file, mounts[0] / name / "f")
        time.sleep(0.1)
    assert pending_stat.result() is None

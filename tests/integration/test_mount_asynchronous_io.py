"""AIO and io_uring requests, whose buffers and flags the kernel does not pass to the mount."""
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import struct
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, KnownBugError, check_result
from mount_support import pause_processes
from ring_support import (
    ADDRESS_OFFSET, ENTRY_COUNT, ENTRY_SIZE, IORING_OP_FTRUNCATE, IORING_OP_NOP, IORING_OP_POLL_ADD,
    IORING_OP_READ, IORING_OP_WRITE, IOSQE_ASYNC, IOSQE_FIXED_FILE, IOSQE_IO_LINK, POSITION_OFFSET, Ring
)
from test_mount_data_races import map_locally, pause_storage

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import _IO_GETEVENTS, READ_PATHS, call_aio  # noqa: E402


@pytest.fixture
def ring() -> Iterator[Ring]:
    if "io_uring" not in READ_PATHS:
        pytest.skip("io_uring is not permitted")
    with contextlib.ExitStack() as stack:
        yield Ring(stack)


@pytest.fixture
def event_descriptor() -> Iterator[int]:
    with open(os.eventfd(0), "rb", 0) as event:
        yield event.fileno()


@pytest.fixture
def shared_descriptors(mounts: list[Path]) -> Iterator[list[int]]:
    """Writable descriptors, one for each mount, of a file that contains b"oooo"."""
    (mounts[1] / "f").write_bytes(b"oooo")
    descriptors = [os.open(root / "f", os.O_RDWR | os.O_DIRECT) for root in mounts]
    os.pwrite(descriptors[1], b"o", 0)
    os.lseek(descriptors[0], 0, os.SEEK_END)  # Makes the kernel's size exact.
    yield descriptors
    for descriptor in descriptors:
        os.close(descriptor)


def test_aio_write_is_complete_when_submission_returns(
    cluster: Cluster, shared_descriptors: list[int]
) -> None:
    """Otherwise the mount would take the flags of the write from a later system call of the thread."""
    with ThreadPoolExecutor(1) as pool, pause_storage(cluster):
        task_directory = Path("/proc") / pool.submit(os.readlink, "/proc/thread-self").result()
        pending_write = pool.submit(call_aio, 1, shared_descriptors[0], ctypes.create_string_buffer(1), 0)
        time.sleep(0.5)
        call_number = (task_directory / "syscall").read_text().split()[0]
    assert pending_write.result() == 1 and call_number != str(_IO_GETEVENTS)


@pytest.mark.parametrize("log_name, expected", [("log", b"nnoo"), ("f", b"nnoo++")])
def test_ring_overwrite_on_return_path_of_append_keeps_its_offset(
    cluster: Cluster,
    mounts: list[Path],
    shared_descriptors: list[int],
    ring: Ring,
    event_descriptor: int,
    log_name: str,
    expected: bytes,
) -> None:
    """The linked write becomes ready during the pwritev2, which /proc still shows while that write runs."""
    data = bytearray(b"nn")
    ring.add_request(
        IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
    )
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], data)
    ring.submit_requests()
    ring.erase_entries()
    (mounts[0] / "log").touch()
    with open(mounts[0] / log_name, "r+b", 0) as log_file:
        with pause_storage(cluster):
            pending_append = ring.thread.submit(os.pwritev, log_file.fileno(), [b"++"], 0, os.RWF_APPEND)
            time.sleep(0.3)
            os.eventfd_write(event_descriptor, 1)
        assert (pending_append.result(), ring.complete_requests()) == (2, 2)
    assert (mounts[1] / "f").read_bytes() == expected


def test_aio_overwrites_what_another_mount_has_just_appended(
    mounts: list[Path], shared_descriptors: list[int]
) -> None:
    os.pwrite(shared_descriptors[1], b"aaaa", 4)
    assert call_aio(1, shared_descriptors[0], ctypes.create_string_buffer(b"nn", 2), 4) == 2
    assert (mounts[1] / "f").read_bytes() == b"oooonnaa"


@pytest.mark.parametrize(
    "entry_flags, is_entry_reused, open_flags",
    [
        (0, False, os.O_DIRECT),
        (IOSQE_ASYNC, False, os.O_DIRECT),
        (IOSQE_ASYNC, False, 0),
        (IOSQE_ASYNC, True, os.O_DIRECT),
        pytest.param(
            IOSQE_ASYNC, True, 0,
            marks=pytest.mark.xfail(raises=KnownBugError, reason="WRONG20: unknown flags", strict=False)
        ),
    ],
)
def test_ring_overwrites_what_another_mount_has_just_appended(
    mounts: list[Path],
    shared_descriptors: list[int],
    ring: Ring,
    event_descriptor: int,
    entry_flags: int,
    is_entry_reused: bool,
    open_flags: int,
) -> None:
    """After EAGAIN, io_uring repeats a write only with O_DIRECT."""
    fcntl.fcntl(shared_descriptors[0], fcntl.F_SETFL, open_flags)
    data = bytearray(b"nn")
    ring.add_request(
        IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
    )
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], data, 4, entry_flags)
    ring.submit_requests()
    if is_entry_reused:
        ring.erase_entries()
    os.pwrite(shared_descriptors[1], b"aaaa", 4)
    os.eventfd_write(event_descriptor, 1)
    result = ring.complete_requests()
    check_result(result, 2, is_known_bug=result == -errno.EAGAIN)
    assert (mounts[1] / "f").read_bytes() == b"oooonnaa"


def add_delayed_write(ring: Ring, event_descriptor: int, *arguments) -> None:
    """Submit a write that starts once `event_descriptor` is readable."""
    ring.add_request(
        IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
    )
    ring.add_request(IORING_OP_WRITE, *arguments)
    ring.submit_requests()


@pytest.mark.parametrize("hole_length", [0, 2 << 20])
def test_ring_write_with_unknown_flags_writes_all_or_nothing(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring, event_descriptor: int, hole_length: int
) -> None:
    fcntl.fcntl(shared_descriptors[0], fcntl.F_SETFL, 0)
    data = bytearray(b"n" * (4 << 20))
    add_delayed_write(ring, event_descriptor, shared_descriptors[0], data, 4, IOSQE_ASYNC)
    ring.erase_entries()
    os.pwrite(shared_descriptors[1], b"aaaa", 4 + hole_length)
    os.eventfd_write(event_descriptor, 1)
    result, contents = ring.complete_requests(), (mounts[1] / "f").read_bytes()
    outcome = (result, contents.count(b"n"), contents.count(b"a"))
    assert outcome in [(-errno.EAGAIN, 0, 4), (len(data), len(data), 0)]


def test_write_from_wrapped_queue_overwrites_what_another_mount_has_just_appended(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring
) -> None:
    fcntl.fcntl(shared_descriptors[0], fcntl.F_SETFL, 0)
    data = bytearray(b"nn")
    for _ in range(ENTRY_COUNT - 1):
        ring.add_request(IORING_OP_NOP, -1)
    ring.complete_requests()
    os.pwrite(shared_descriptors[1], b"aaaa", 4)
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], data, 4)
    assert ring.complete_requests() == 2
    assert (mounts[1] / "f").read_bytes() == b"oooonnaa"


@pytest.mark.usefixtures("ring")
@pytest.mark.parametrize("other_offset", [(1 << 20) - 10, 1 << 20])
def test_refused_ring_write_of_several_stripe_units_writes_nothing(
    mounts: list[Path], other_offset: int
) -> None:
    """A write that starts over 1.5 s after the other mount's is not refused, so that round is repeated."""
    data, offset = bytearray(b"n" * (512 << 10)), (1 << 20) - 10
    for index in range(10):
        with contextlib.ExitStack() as stack:
            paths, ring = [root / str(index) for root in mounts], Ring(stack)
            paths[0].write_bytes(bytes(offset))
            files = [stack.enter_context(open(path, "r+b", 0)) for path in paths]
            event_descriptor = stack.enter_context(open(os.eventfd(0), "rb", 0)).fileno()
            assert files[0].seek(0, os.SEEK_END) == offset
            add_delayed_write(ring, event_descriptor, files[0].fileno(), data, offset, IOSQE_ASYNC)
            ring.erase_entries()
            os.pwrite(files[1].fileno(), b"aaaa", other_offset)
            os.eventfd_write(event_descriptor, 1)
            if (result := ring.complete_requests()) != len(data):
                break
            assert paths[1].read_bytes() == bytes(offset) + data
    assert result == -errno.EAGAIN
    assert paths[1].read_bytes() == bytes(other_offset) + b"aaaa"


@pytest.mark.parametrize("round_index", range(5))
def test_append_from_wrapped_queue_does_not_undo_truncation(
    cluster: Cluster, mounts: list[Path], shared_descriptors: list[int], ring: Ring, round_index: int
) -> None:
    """The append takes its offset while the truncation waits for the leader."""
    fcntl.fcntl(shared_descriptors[0], fcntl.F_SETFL, 0)
    data = bytearray(b"nn")
    for _ in range(ENTRY_COUNT - 1):
        ring.add_request(IORING_OP_NOP, -1)
    ring.complete_requests()
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], data, 0, 0, os.RWF_APPEND)
    with ThreadPoolExecutor(1) as pool:
        with pause_processes(*(cluster.get_pid(f"metadata-{index}") for index in range(3))):
            truncation = pool.submit(os.ftruncate, shared_descriptors[1], 0)
            time.sleep(0.1)
            append = ring.thread.submit(ring.wait_for_result)
            time.sleep(0.1)
        truncation.result(60)
    outcome = (append.result(60), (mounts[1] / "f").read_bytes())
    assert outcome in [(-errno.EAGAIN, b""), (2, b""), (2, b"nn")]


def test_ring_write_of_several_stripe_units_overwrites_append_to_registered_file(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring
) -> None:
    data, offset = bytearray(b"n" * (512 << 10)), (1 << 20) + 10
    os.ftruncate(shared_descriptors[0], offset)
    ring.register_files(shared_descriptors[0])
    os.pwrite(shared_descriptors[1], b"aaaa", offset)
    ring.add_request(IORING_OP_WRITE, 0, data, offset, IOSQE_FIXED_FILE)
    assert ring.complete_requests() == len(data)
    assert (mounts[1] / "f").read_bytes()[offset:] == data


@pytest.mark.parametrize("offset", [4, 2**64 - 1], ids=["explicit_offset", "file_position"])
def test_ring_overwrite_ignores_append_to_other_registered_file(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring, offset: int
) -> None:
    data = bytearray(b"nn")
    with open(mounts[0] / "log", "wb", 0) as log_file:
        ring.register_files(shared_descriptors[0], log_file.fileno())
        ring.add_request(IORING_OP_WRITE, 1, data, 0, IOSQE_FIXED_FILE, os.RWF_APPEND)
        assert ring.complete_requests() == 2
        os.pwrite(shared_descriptors[1], b"aaaa", 4)
        ring.add_request(IORING_OP_WRITE, 0, data, offset, IOSQE_FIXED_FILE)
        assert ring.complete_requests() == 2
    assert (mounts[1] / "f").read_bytes() == b"oooonnaa"


@pytest.mark.parametrize("is_buffer_mapped", [True, False])
def test_ring_overwrite_ignores_append_that_has_reused_its_entry(
    mounts: list[Path],
    shared_descriptors: list[int],
    ring: Ring,
    event_descriptor: int,
    is_buffer_mapped: bool,
) -> None:
    """The append has the same file, and the same data or an unreadable buffer. It is never submitted."""
    data = bytearray(b"nn")
    ring.add_request(
        IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
    )
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], data, 4, IOSQE_ASYNC)
    for _ in range(ENTRY_COUNT - 2 if is_buffer_mapped else 0):
        ring.add_request(IORING_OP_NOP, -1)
    ring.submit_requests()
    address = ctypes.addressof(ctypes.c_char.from_buffer(data)) if is_buffer_mapped else 1
    struct.pack_into("QII", ring.entries, ENTRY_SIZE + ADDRESS_OFFSET, address, len(data), os.RWF_APPEND)
    os.pwrite(shared_descriptors[1], b"aaaa", 4)
    os.eventfd_write(event_descriptor, 1)
    assert ring.complete_requests() == 2
    assert (mounts[1] / "f").read_bytes() == b"oooonnaa"


@pytest.mark.parametrize("entry_flags", [0, IOSQE_ASYNC])
@pytest.mark.parametrize(
    "entry_state",
    [
        "intact",
        "erased",
        pytest.param(
            "other_buffer", marks=pytest.mark.xfail(reason="LOSS8: the buffer is unknown", strict=False)
        ),
    ],
)
def test_ring_read_into_dropped_mapping_is_repeated(
    cluster: Cluster,
    mounts: list[Path],
    ring: Ring,
    event_descriptor: int,
    entry_flags: int,
    entry_state: str,
) -> None:
    (mounts[1] / "input").write_bytes(b"n" * 8192)
    (mounts[1] / "f").write_bytes(b"o" * 8192)
    with open(mounts[0] / "f", "r+b") as file, open(mounts[0] / "input", "rb", 0) as source:
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == b"o" * 8192
            ring.add_request(
                IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
            )
            ring.add_request(IORING_OP_READ, source.fileno(), mapping, 0, entry_flags)
            ring.submit_requests()
            if entry_state == "erased":
                ring.erase_entries()
            elif entry_state == "other_buffer":
                struct.pack_into("Q", ring.entries, ENTRY_SIZE + ADDRESS_OFFSET, id(ring))
            with ThreadPoolExecutor() as pool, pause_storage(cluster):
                pending_read = ring.thread.submit(ring.wait_for_result)
                time.sleep(0.2)
                os.eventfd_write(event_descriptor, 1)
                time.sleep(0.3)
                pool.submit(map_locally, [mounts[0] / "f"])
                time.sleep(0.5)
            assert pending_read.result() == 8192
    assert (mounts[1] / "f").read_bytes().count(b"n") == 8192


@pytest.mark.parametrize("entry_flags", [0, IOSQE_ASYNC])
def test_ring_read_into_ordinary_memory_succeeds_beside_write_backs(
    mounts: list[Path], ring: Ring, entry_flags: int
) -> None:
    data = bytearray(16 << 20)
    (mounts[1] / "input").write_bytes(b"n" * len(data))
    (mounts[1] / "f").write_bytes(b"o")
    with open(mounts[0] / "f", "r+b") as file, open(mounts[0] / "input", "rb", 0) as source:
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
        with mmap.mmap(file.fileno(), 0) as mapping:
            ring.add_request(IORING_OP_READ, source.fileno(), data, 0, entry_flags)
            pending_read = ring.thread.submit(ring.wait_for_result)
            while not pending_read.done():
                mapping[0] = 1
                os.fsync(file.fileno())
    assert pending_read.result() == data.count(b"n") == len(data)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_ring_read_into_written_back_mapping_reaches_file(
    cluster: Cluster,
    mounts: list[Path],
    ring: Ring,
    event_descriptor: int,
    is_dropped: bool,
) -> None:
    """The pages are clean when the mmap drops them."""
    (mounts[1] / "input").write_bytes(b"n" * 8192)
    (mounts[1] / "f").write_bytes(b"o" * 8192)
    with open(mounts[0] / "f", "r+b") as file, open(mounts[0] / "input", "rb", 0) as source:
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"o" * 8192  # A write-back without changes needs no storage server.
            ring.add_request(
                IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
            )
            ring.add_request(IORING_OP_READ, source.fileno(), mapping, 0, IOSQE_ASYNC)
            ring.submit_requests()
            ring.erase_entries()
            with ThreadPoolExecutor() as pool, pause_storage(cluster):
                pending_read = ring.thread.submit(ring.wait_for_result)
                os.eventfd_write(event_descriptor, 1)
                time.sleep(0.3)
                pool.submit(os.fsync, file.fileno())
                time.sleep(0.3)
                if is_dropped:
                    pool.submit(map_locally, [mounts[0] / "f"])
                    time.sleep(0.3)
            assert pending_read.result() == 8192
    assert (mounts[1] / "f").read_bytes() == b"n" * 8192


@pytest.mark.parametrize(
    "is_dropped",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="WRONG58: unknown buffer", strict=False))],
)
def test_ring_read_with_reused_entry_succeeds_beside_write_backs(
    mounts: list[Path], ring: Ring, event_descriptor: int, is_dropped: bool
) -> None:
    data = bytearray(16 << 20)
    (mounts[1] / "input").write_bytes(b"n" * len(data))
    (mounts[1] / "f").write_bytes(b"oo")
    with open(mounts[0] / "f", "r+b") as file, open(mounts[0] / "input", "rb", 0) as source:
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
        with mmap.mmap(file.fileno(), 0) as mapping:
            ring.add_request(
                IORING_OP_POLL_ADD, event_descriptor, entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
            )
            ring.add_request(IORING_OP_READ, source.fileno(), data, 0, IOSQE_ASYNC)
            ring.submit_requests()
            ring.erase_entries()
            pending_read = ring.thread.submit(ring.wait_for_result)
            while not pending_read.done():
                mapping[1] = ord("n")
                map_locally([mounts[0] / "f"]) if is_dropped else os.fsync(file.fileno())
                os.eventfd_write(event_descriptor, 1)
            assert mapping[:] == b"on"
    assert (mounts[1] / "f").read_bytes() == b"on"
    assert pending_read.result() == data.count(b"n") == len(data)


@pytest.mark.parametrize("opcode", [IORING_OP_READ, IORING_OP_WRITE], ids=["read", "write"])
@pytest.mark.parametrize("entry_flags", [0, IOSQE_ASYNC])
@pytest.mark.parametrize("open_flags, length", [(0, 3), (os.O_DIRECT, 3), (0, 33 << 20)])
def test_ring_call_at_file_position_advances_it(
    mounts: list[Path], ring: Ring, opcode: int, entry_flags: int, open_flags: int, length: int
) -> None:
    expected = [letter * length for letter in (b"a", b"b", b"c")]
    is_read = opcode == IORING_OP_READ
    (mounts[0] / "f").write_bytes(b"".join(expected) if is_read else b"")
    buffers = [bytearray(length if is_read else part) for part in expected]
    results = []
    with open(os.open(mounts[0] / "f", os.O_RDWR | open_flags), "r+b", 0) as file:
        for buffer in buffers:
            ring.add_request(opcode, file.fileno(), buffer, POSITION_OFFSET, entry_flags)
            results.append(ring.complete_requests())
    assert results == [length] * 3
    actual = b"".join(buffers) if is_read else (mounts[1] / "f").read_bytes()
    has_expected_data = actual == b"".join(expected)
    assert has_expected_data, (results, actual[:9])


@pytest.mark.parametrize("opcode", [IORING_OP_READ, IORING_OP_WRITE], ids=["read", "write"])
@pytest.mark.parametrize("queue_state", ["wrapped", "registered", "new"])
def test_second_ring_call_at_file_position_advances_it_in_any_queue(
    mounts: list[Path], ring: Ring, opcode: int, queue_state: str
) -> None:
    is_read = opcode == IORING_OP_READ
    (mounts[0] / "f").write_bytes(b"aabb" if is_read else b"")
    buffers = [bytearray(2 if is_read else part) for part in (b"aa", b"bb")]
    results = []
    with open(mounts[0] / "f", "r+b", 0) as file:
        ring.register_files(file.fileno())
        descriptor, entry_flags = (0, IOSQE_FIXED_FILE) if queue_state == "registered" else (file.fileno(), 0)
        for _ in range(ENTRY_COUNT - len(buffers) if queue_state == "wrapped" else 0):
            ring.add_request(IORING_OP_NOP, -1)
        for buffer in buffers:
            with contextlib.ExitStack() as stack:
                call_ring = Ring(stack) if queue_state == "new" else ring
                call_ring.add_request(opcode, descriptor, buffer, POSITION_OFFSET, entry_flags)
                results.append(call_ring.complete_requests())
    actual = b"".join(buffers).rstrip(b"\0") if is_read else (mounts[1] / "f").read_bytes()
    assert (results, actual) == ([2, 2], b"aabb")


@pytest.mark.parametrize("opcode", [IORING_OP_READ, IORING_OP_WRITE], ids=["read", "write"])
def test_first_ring_call_at_file_position_succeeds_after_reused_entry_with_explicit_offset(
    shared_descriptors: list[int], ring: Ring, opcode: int
) -> None:
    results, buffer = [], bytearray(2)
    os.lseek(shared_descriptors[0], 0, os.SEEK_SET)
    for offset in (0, POSITION_OFFSET, POSITION_OFFSET):
        ring.add_request(opcode, shared_descriptors[0], buffer, offset)
        results.append(ring.complete_requests())
        ring.erase_entries()
    position = os.lseek(shared_descriptors[0], 0, os.SEEK_CUR)
    assert (results, position) == ([2, 2, 2], 4)


@pytest.mark.parametrize("size", [0, 4, 6, 8])
def test_ring_truncation_succeeds_at_present_and_earlier_sizes(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring, size: int
) -> None:
    """The mount must not take it for the kernel's truncation after a failed write."""
    with open(os.memfd_create("probe"), "wb") as local_file:
        ring.add_request(IORING_OP_FTRUNCATE, local_file.fileno())
        if ring.complete_requests() == -errno.EINVAL:
            pytest.skip("IORING_OP_FTRUNCATE needs Linux 6.9")
    os.pwrite(shared_descriptors[1], b"aaaa", 4)
    for _ in range(2):
        ring.add_request(IORING_OP_FTRUNCATE, shared_descriptors[0], offset=size)
        assert ring.complete_requests() == 0
    assert (mounts[1] / "f").read_bytes() == b"ooooaaaa"[:size]


def test_ring_write_after_lseek_overwrites_append_of_other_mount(
    mounts: list[Path], shared_descriptors: list[int], ring: Ring
) -> None:
    first_data, second_data = bytearray(b"aa"), bytearray(b"b" * 100)
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], first_data, POSITION_OFFSET)
    assert ring.complete_requests() == 2
    os.pwrite(shared_descriptors[1], b"++", 6)
    os.lseek(shared_descriptors[0], 4, os.SEEK_SET)
    ring.add_request(IORING_OP_WRITE, shared_descriptors[0], second_data, POSITION_OFFSET)
    assert (ring.complete_requests(), (mounts[1] / "f").read_bytes()) == (100, b"oooo" + second_data)


@pytest.mark.parametrize(
    "opcode, offset, call_flags, is_entry_reused",
    [
        (IORING_OP_READ, 0, 0, False),
        (IORING_OP_WRITE, 0, 0, False),
        (IORING_OP_WRITE, 0, 0, True),
        (IORING_OP_WRITE, POSITION_OFFSET, os.RWF_APPEND, False),
    ],
)
def test_explicit_offset_and_append_succeed_after_ring_calls_at_file_position(
    mounts: list[Path], ring: Ring, opcode: int, offset: int, call_flags: int, is_entry_reused: bool
) -> None:
    data = bytearray(b"nn")
    (mounts[0] / "f").write_bytes(b"oo")
    with open(mounts[0] / "f", "r+b", 0) as file:
        for _ in range(2):
            ring.add_request(opcode, file.fileno(), data, POSITION_OFFSET)
            ring.complete_requests()
            file.seek(0)
        assert (os.pwrite(file.fileno(), b"pp", 0), len(os.pread(file.fileno(), 2, 0))) == (2, 2)
        if call_flags != 0:
            file.truncate(0)  # The append then has the offset of the earlier writes.
        if not is_entry_reused:
            ring.add_request(opcode, file.fileno(), data, offset, call_flags=call_flags)
            assert ring.complete_requests() == 2
            return
        with open(os.eventfd(0), "rb", 0) as event:
            ring.add_request(
                IORING_OP_POLL_ADD, event.fileno(), entry_flags=IOSQE_IO_LINK, call_flags=select.POLLIN
            )
            ring.add_request(opcode, file.fileno(), data, offset)
            ring.submit_requests()
            ring.entries[-ENTRY_SIZE:] = ring.entries[:ENTRY_SIZE]
            os.eventfd_write(event.fileno(), 1)
            assert ring.complete_requests() == 2

"""Signals during calls of the Python package, and failures that must not look like absent data."""
import signal
import subprocess
import time

import numpy
import pytest
import zarr
from mount_support import pause_processes, start_python
from test_python import REPOSITORY, FairfsFileSystem

PRELUDE = f"""
import signal, time
sys.path.insert(0, {str(REPOSITORY / "python")!r})
from fairfs.filesystem import FairfsFileSystem
signal.signal(signal.SIGINT, signal.default_int_handler)
filesystem = FairfsFileSystem()
def wait_for_pause():
    print(flush=True)
    input()
"""


def interrupt_stalled_call(cluster, source, signal_numbers, resumes_storage):
    """Run `source`, and signal it in the call after its wait_for_pause(). Return its further output."""
    process = start_python(
        PRELUDE + source, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    try:
        process.stdout.readline()
        with pause_processes(*(cluster.get_pid(f"storage-{index}") for index in range(4))):
            print(file=process.stdin, flush=True)
            process.stdout.readline()
            time.sleep(0.5)
            for signal_number in signal_numbers:
                process.send_signal(signal_number)
                time.sleep(0.002)
            if not resumes_storage:
                process.wait(timeout=30)
        assert process.wait(timeout=60) == 0
        return process.stdout.read().split()
    finally:
        process.kill()


def test_interrupt_cancels_a_read_of_several_files(cluster):
    source = """
filesystem.pipe({"/first": b"1", "/second": b"2"})
wait_for_pause()
try:
    print(flush=True)
    filesystem.cat(["/first", "/second"])
except KeyboardInterrupt:
    print("interrupted")
"""
    assert interrupt_stalled_call(cluster, source, [signal.SIGINT], False) == ["interrupted"]


def test_handler_may_close_the_file_of_the_interrupted_call(cluster):
    source = """
file = filesystem.client.open("/closed", "w")
signal.signal(signal.SIGTERM, lambda *_: file.close())
wait_for_pause()
print(flush=True)
file.write_at(0, b"data")
print(filesystem.cat("/closed").decode())
"""
    assert interrupt_stalled_call(cluster, source, [signal.SIGTERM], True) == ["data"]


def test_no_buffer_is_used_after_any_number_of_interrupts(cluster):
    source = """
import random
size = 8 << 20
filesystem.pipe("/large", b"x" * size)
file = filesystem.client.open("/large")
def interrupt(signal_number, frame):
    if is_armed:
        raise KeyboardInterrupt
signal.signal(signal.SIGALRM, interrupt)
buffers = [bytearray(size) for _ in range(20)]
copies = []
for index, buffer in enumerate(buffers):
    is_armed = True
    try:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.0005 + index * 0.0001, 0.0002)
            file.read_into_at(0, buffer)
        finally:
            is_armed = False
    except KeyboardInterrupt:
        pass
    copies.append(bytes(buffer))
    signal.setitimer(signal.ITIMER_REAL, 0)
    time.sleep(0.05)
assert buffers == copies
"""
    assert start_python(PRELUDE + source, env=cluster.environment).wait(timeout=120) == 0


def test_interrupt_at_any_line_of_get_address_releases_the_buffer(cluster):
    source = """
from fairfs._library import get_address
def interrupt(frame, event, argument):
    global remaining_count
    remaining_count -= 1
    if remaining_count == 0:
        raise KeyboardInterrupt
    return interrupt
for remaining_count in range(1, 30):
    with memoryview(bytearray(8)) as view:
        try:
            sys.settrace(interrupt)
            get_address(view)
        except KeyboardInterrupt:
            pass
        sys.settrace(None)
assert remaining_count > 0
"""
    assert start_python(PRELUDE + source, env=cluster.environment).wait(timeout=120) == 0


def test_zarr_does_not_take_a_timeout_for_a_missing_chunk(start_cluster):
    cluster = start_cluster("--servers", 2)
    path = str(cluster.config_path)
    store = zarr.storage.FSStore("/array", fs=FairfsFileSystem(path))
    zarr.save_array(store, numpy.arange(1, 9), chunks=4)
    store = zarr.storage.FSStore("/array", fs=FairfsFileSystem(path, timeout_s=0.3))
    cluster.control("kill", "--server", "all")
    for read in (lambda: store["0"], store.listdir, lambda: list(store.fs.walk("/array"))):
        with pytest.raises(RuntimeError) as failure:
            read()
        assert isinstance(failure.value.__cause__, OSError)

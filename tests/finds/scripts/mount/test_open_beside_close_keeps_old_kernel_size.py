"""`sendfile`, AIO and `copy_file_range` must see a write that returned before the file was opened.

For each new file, a process on mount A writes 64 KiB. After that write has returned, a process on mount B
opens the file, at about the time of the writer's close. After the close has returned, B reads through
`sendfile`, `copy_file_range` and AIO. There is no fault. With --control, B opens the file after the close has
returned.
"""
import ctypes
import mmap
import multiprocessing
import os
import platform
import random
import struct
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict

SIZE = 64 * KIB
DURATION = 60
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[platform.machine()]
LIBC = ctypes.CDLL(None, use_errno=True)


def spin(max_duration):
    end_time = time.perf_counter() + random.random() * max_duration
    while time.perf_counter() < end_time:
        pass


def write_files(mount_point, connection):
    while name := connection.recv():
        descriptor = os.open(mount_point / name, os.O_WRONLY | os.O_CREAT)
        assert os.write(descriptor, b"x" * SIZE) == SIZE
        connection.send("written")
        connection.recv()
        spin(random.choice([0.0005, 0.003]))
        os.close(descriptor)
        connection.send("closed")


def read_with_aio(descriptor):
    context = ctypes.c_ulong()
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = mmap.mmap(-1, SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    request = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, descriptor, address, SIZE, 0, 0, 0, 0)
    )
    assert LIBC.syscall(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
    event = ctypes.create_string_buffer(32)
    assert LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1
    return struct.unpack("QQqq", event.raw)[2]


with LocalCluster() as cluster:
    writer_mount, reader_mount = cluster.start_mount("a"), cluster.start_mount("b")
    connection, writer_connection = multiprocessing.Pipe()
    writer = multiprocessing.Process(target=write_files, args=(writer_mount, writer_connection), daemon=True)
    writer.start()
    sink = os.open(os.devnull, os.O_WRONLY)
    copy = os.open(reader_mount / "copy", os.O_WRONLY | os.O_CREAT)
    end_time = time.monotonic() + DURATION
    file_count = short_count = 0
    while time.monotonic() < end_time and short_count < 3:
        file_count += 1
        connection.send(f"file{file_count}")
        connection.recv()
        connection.send("close")
        if IS_CONTROL:
            connection.recv()
        spin(random.choice([0.001, 0.003, 0.01]))
        descriptor = os.open(reader_mount / f"file{file_count}", os.O_RDONLY)
        if not IS_CONTROL:
            connection.recv()
        if os.sendfile(sink, descriptor, 0, SIZE) != SIZE:
            short_count += 1
            time.sleep(2)
            print(
                f"file{file_count}, 2 s later: expected {SIZE} from each call; got "
                f"sendfile={os.sendfile(sink, descriptor, 0, SIZE)}, aio={read_with_aio(descriptor)}, "
                f"copy_file_range={os.copy_file_range(descriptor, copy, SIZE, 0, 0)}, "
                f"pread={len(os.pread(descriptor, SIZE, 0))}"
            )
        os.close(descriptor)
    connection.send(None)
    writer.join()
    os.close(copy)
    print(f"expected 0 files with a false end of file, got {short_count} of {file_count}")
exit_with_verdict(short_count != 0)

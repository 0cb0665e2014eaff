"""Every way in which Linux reads a file. Each function takes a descriptor, an offset and a length."""
import ctypes
import errno
import mmap
import os
import platform
import struct
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.syscall.restype = ctypes.c_long
_IO_SETUP, _IO_SUBMIT, _IO_GETEVENTS = {
    "x86_64": (206, 209, 208),
    "aarch64": (0, 2, 4),
}[platform.machine()]
_IO_URING_SETUP, _IO_URING_ENTER, _IORING_OP_READ, _IORING_OFF_SQES = (
    425,
    426,
    22,
    0x10000000,
)
_aio_context = ctypes.c_ulong()


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def _call_kernel(*arguments: int) -> int:
    while (
        result := _LIBC.syscall(*map(ctypes.c_long, arguments))
    ) < 0 and ctypes.get_errno() == errno.EINTR:
        continue
    return _check_result(result if result >= 0 else -ctypes.get_errno())


def _read_with_pread(descriptor: int, offset: int, length: int) -> bytes:
    return os.pread(descriptor, length, offset)


def _read_with_mmap(descriptor: int, offset: int, length: int) -> bytes:
    end = min(offset + length, os.fstat(descriptor).st_size)
    begin = offset - offset % mmap.PAGESIZE
    if end <= offset:
        return b""
    with mmap.mmap(
        descriptor, end - begin, prot=mmap.PROT_READ, offset=begin
    ) as mapping:
        return mapping[offset - begin :]


def _read_after_seek(descriptor: int, offset: int, length: int) -> bytes:
    """Pad with zeros up to the result of lseek, so that a size that is too large shows."""
    count = max(min(length, os.lseek(descriptor, 0, os.SEEK_END) - offset), 0)
    return os.pread(descriptor, count, offset).ljust(count, b"\0")


def _read_with_sendfile(descriptor: int, offset: int, length: int) -> bytes:
    with open(os.memfd_create("copy"), "rb", 0) as copy:
        return os.pread(
            copy.fileno(), os.sendfile(copy.fileno(), descriptor, offset, length), 0
        )


def _read_with_splice(descriptor: int, offset: int, length: int) -> bytes:
    read_end, write_end = os.pipe()
    data = b""
    try:
        while len(data) < length and (
            count := os.splice(
                descriptor, write_end, length - len(data), offset_src=offset + len(data)
            )
        ):
            data += os.read(read_end, count)
    finally:
        os.close(read_end)
        os.close(write_end)
    return data


def _read_with_copy_file_range(descriptor: int, offset: int, length: int) -> bytes:
    """The copy is in the same directory, because Linux refuses a copy between file systems."""
    path = Path(os.readlink(f"/proc/self/fd/{descriptor}")).with_name(
        f"copy-{threading.get_native_id()}"
    )
    copy = path.open("w+b", 0)
    try:
        with copy:
            count = os.copy_file_range(descriptor, copy.fileno(), length, offset)
            return os.pread(copy.fileno(), count, 0)
    finally:
        path.unlink()  # After the close, because a session expiry deletes an unlinked file.


def call_aio(
    opcode: int,
    descriptor: int,
    data: ctypes.Array[ctypes.c_char],
    offset: int,
    flags: int = 0,
) -> int:
    """Return the byte count of one read (`opcode` 0) or write (1) with the RWF_ `flags`."""
    if not _aio_context:
        _call_kernel(_IO_SETUP, 1, ctypes.addressof(_aio_context))
    event = (ctypes.c_int64 * 4)()
    request = ctypes.create_string_buffer(
        struct.pack(
            "12xIH2xIQQq16x",
            flags,
            opcode,
            descriptor,
            ctypes.addressof(data),
            len(data),
            offset,
        )
    )
    pointer = ctypes.c_void_p(ctypes.addressof(request))
    _call_kernel(_IO_SUBMIT, _aio_context.value, 1, ctypes.addressof(pointer))
    _call_kernel(_IO_GETEVENTS, _aio_context.value, 1, 1, ctypes.addressof(event), 0)
    return _check_result(event[2])


def _read_with_aio(descriptor: int, offset: int, length: int) -> bytes:
    data = ctypes.create_string_buffer(length)
    count = call_aio(0, descriptor, data, offset)
    return data.raw[:count]


def _read_with_io_uring(descriptor: int, offset: int, length: int) -> bytes:
    data = ctypes.create_string_buffer(length)
    count = call_io_uring_read(descriptor, data, offset)
    return data.raw[:count]


def call_io_uring_read(
    descriptor: int, data: ctypes.Array[ctypes.c_char], offset: int
) -> int:
    """The teardown of a ring interrupts the thread that used it, which would shorten a later sendfile."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(_read_with_new_ring, descriptor, data, offset).result()


def _read_with_new_ring(
    descriptor: int, data: ctypes.Array[ctypes.c_char], offset: int
) -> int:
    parameters, length = (ctypes.c_uint32 * 30)(), len(data)
    ring = _call_kernel(_IO_URING_SETUP, 1, ctypes.addressof(parameters))
    tail_offset, completion_head_offset, completion_offset = (
        parameters[11],
        parameters[20],
        parameters[25],
    )
    try:
        with mmap.mmap(ring, completion_offset + 32) as queues, mmap.mmap(
            ring, 64, offset=_IORING_OFF_SQES
        ) as entry:
            struct.pack_into(
                "B3xiQQI",
                entry,
                0,
                _IORING_OP_READ,
                descriptor,
                offset,
                ctypes.addressof(data),
                length,
            )
            struct.pack_into("I", queues, tail_offset, 1)
            _call_kernel(_IO_URING_ENTER, ring, 1, 1, 1, 0, 0)
            while queues[completion_head_offset] == queues[parameters[21]]:
                _call_kernel(_IO_URING_ENTER, ring, 0, 1, 1, 0, 0)
            return _check_result(
                struct.unpack_from("i", queues, completion_offset + 8)[0]
            )
    finally:
        os.close(ring)


def _is_io_uring_allowed() -> bool:
    """Containers and some distributions deny it."""
    parameters = (ctypes.c_uint32 * 30)()
    try:
        os.close(_call_kernel(_IO_URING_SETUP, 1, ctypes.addressof(parameters)))
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.ENOSYS):
            raise
        return False
    return True


READ_PATHS: dict[str, Callable[[int, int, int], bytes]] = {
    "pread": _read_with_pread,
    "mmap": _read_with_mmap,
    "lseek": _read_after_seek,
    "sendfile": _read_with_sendfile,
    "splice": _read_with_splice,
    "copy_file_range": _read_with_copy_file_range,
    "aio": _read_with_aio,
} | ({"io_uring": _read_with_io_uring} if _is_io_uring_allowed() else {})


def find_mount_process(directory: Path) -> int:
    """Return the pid of the daemon that `fairfs mount DIRECTORY` has started."""
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if path.read_bytes().split(b"\0")[1:3] == [b"mount", bytes(directory)]:
                return int(path.parent.name)
        except OSError:
            continue  # The process has exited.
    raise LookupError(f"no process serves {directory}")

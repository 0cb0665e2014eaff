"""Open files."""
import ctypes
import errno
import io
import operator
import os
import threading
from typing import TYPE_CHECKING, Any

from fairfs import _library
from fairfs._library import Path, check_unsigned, get_address
from fairfs.records import Attributes, Layout

if TYPE_CHECKING:
    from fairfs.client import Client

_MAX_STRIPE_UNIT = 1 << 20
_READ, _WRITE, _CREATE, _EXCLUSIVE, _TRUNCATE = 1, 2, 4, 8, 16
_FLAGS_BY_MODE = {
    "r": _READ,
    "w": _WRITE | _CREATE | _TRUNCATE,
    "x": _WRITE | _CREATE | _EXCLUSIVE,
    "a": _WRITE | _CREATE,
}


class _Handle:
    """A fairfs_file of one process. Closing it waits for the calls of other threads.

    Calls are counted where no signal handler runs, so a handler may close the file.
    """

    def __init__(self, pointer: ctypes.c_void_p, path: str) -> None:
        self._pointer: ctypes.c_void_p | None = pointer
        self._path = path
        self._call_count = 0
        self._condition = threading.Condition()
        self._process_id = os.getpid()

    def __del__(self) -> None:
        """Close a file whose open or close a signal has interrupted."""
        if self._pointer and self._process_id == os.getpid():
            self.close()

    def call(self, operation: str, *arguments: object) -> None:
        _library.run_interruptibly(lambda: self._count_call(operation, *arguments))

    def close(self) -> None:
        _library.run_interruptibly(self._close_after_calls)

    def _count_call(self, operation: str, *arguments: object) -> None:
        with self._condition:
            pointer = self._pointer
            if pointer is None:
                raise ValueError(f"{self._path} is closed")
            self._call_count += 1
        try:
            _library.call(operation, self._path, pointer, *arguments)
        finally:
            with self._condition:
                self._call_count -= 1
                self._condition.notify_all()

    def _close_after_calls(self) -> None:
        with self._condition:
            pointer, self._pointer = self._pointer, None
            self._condition.wait_for(lambda: self._call_count == 0)
        if pointer is not None:
            _library.call("close", self._path, pointer)


class File(io.RawIOBase):
    """An unbuffered binary file. A write returns once the data is on two servers, unless write-behind is on.

    The methods that take an offset are thread-safe. After a fork or unpickling the path is opened again, and
    ESTALE is raised if it names another file by then.
    """

    def __init__(
        self,
        client: "Client",
        path: Path,
        mode: str = "r",
        *,
        permissions: int = 0o644,
        layout: Layout | None = None,
        write_behind_bytes: int = 0,
    ) -> None:
        self._handles: dict[int, _Handle] = {}  # By process id.
        kind = mode.replace("b", "", 1).replace("+", "", 1)
        if kind not in _FLAGS_BY_MODE:
            raise ValueError(f"mode {mode!r} is not r, w, x or a with an optional + and b")
        self.name, self.mode = os.fspath(path), mode
        self._client = client
        self._flags = _FLAGS_BY_MODE[kind] | (_READ | _WRITE if "+" in mode else 0)
        check_unsigned("write_behind_bytes", write_behind_bytes)
        check_unsigned("permissions", permissions, 12)
        self._handles[os.getpid()] = self._open_handle(self._flags, permissions, layout, write_behind_bytes)
        attributes = self.stat()
        self._inode = attributes.inode
        self._position = attributes.size if kind == "a" else 0

    def __getstate__(self) -> dict[str, Any]:
        self._check_open()
        return self.__dict__ | {"_handles": {}}

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"{self.name} is closed")

    def _open_handle(
        self, flags: int, permissions: int = 0, layout: Layout | None = None, write_behind_bytes: int = 0
    ) -> _Handle:
        options = _library.OpenOptions(write_behind_bytes=write_behind_bytes)
        if layout is not None:
            options.layout = ctypes.pointer(_library.convert_layout(layout))
        pointer = ctypes.c_void_p()
        handle = _Handle(pointer, self.name)
        self._client._call("open", self.name, flags, permissions, options, pointer)
        return handle

    def _reopen(self) -> _Handle:
        """Use no write-behind, because a worker process exits without closing its files."""
        handle = self._open_handle(self._flags & (_READ | _WRITE))
        attributes = _library.RawAttributes()
        handle.call("stat_file", attributes)
        if attributes.inode != self._inode:
            handle.close()
            raise OSError(errno.ESTALE, "the file was replaced after it was opened", self.name)
        return handle

    def _call(self, operation: str, *arguments: object) -> None:
        self._check_open()
        if os.getpid() not in self._handles:
            handle = self._reopen()
            if self._handles.setdefault(os.getpid(), handle) is not handle:
                handle.close()  # Another thread was first.
        self._handles[os.getpid()].call(operation, *arguments)

    def close(self) -> None:
        super().close()
        if os.getpid() in self._handles:
            self._handles[os.getpid()].close()

    def stat(self) -> Attributes:
        attributes = _library.RawAttributes()
        self._call("stat_file", attributes)
        return attributes.convert()

    @property
    def size(self) -> int:
        return self.stat().size

    def sync(self) -> None:
        """Wait for earlier writes, and record the size and the modification time."""
        self._call("sync")

    def read_into_at(self, offset: int, buffer: Any) -> int:
        """Fill a contiguous buffer. The returned byte count is short only at the end of the file."""
        read_length = ctypes.c_size_t()
        with memoryview(buffer) as view:
            if view.readonly:
                raise TypeError("buffer is read-only")
            self._call("read", check_unsigned("offset", offset), get_address(view), view.nbytes, read_length)
        return read_length.value

    def read_at(self, offset: int, length: int) -> bytes:
        buffer = bytearray(length)
        return bytes(memoryview(buffer)[: self.read_into_at(offset, buffer)])

    def write_at(self, offset: int, data: Any) -> int:
        """Write all of a contiguous buffer, and return its byte count."""
        with memoryview(data) as view:
            self._call("write", check_unsigned("offset", offset), get_address(view), view.nbytes)
            return view.nbytes

    def append(self, data: Any) -> int:
        """Write at the end, atomically with respect to other appends, and return the offset."""
        offset = ctypes.c_uint64()
        with memoryview(data) as view:
            self._call("append", get_address(view), view.nbytes, offset)
        return offset.value

    def readable(self) -> bool:
        return bool(self._flags & _READ)

    def writable(self) -> bool:
        return bool(self._flags & _WRITE)

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count = self.read_into_at(self._position, buffer)
        self._position += byte_count
        return byte_count

    def _read_to_end(self, offset: int, size: int, limit: int | None = None) -> bytes:
        """Read up to `limit` or the end of the file, which may have grown since it had `size`.

        The bytes of a stripe unit all come from one read, so that they hold no part of an atomic write.
        """
        parts: list[bytes] = []
        end = max(offset, size) + 1  # The extra byte detects the end of a small file without a large buffer.
        while True:
            length = max((end if limit is None else min(end, limit)) - offset, 0)
            data = self.read_at(offset, length)
            if len(data) < length or (limit is not None and limit <= end):
                return b"".join([*parts, data])
            kept_length = max(length - end % _MAX_STRIPE_UNIT, 0)
            parts.append(data[:kept_length])
            offset += kept_length
            end += _MAX_STRIPE_UNIT - end % _MAX_STRIPE_UNIT

    def readall(self) -> bytes:
        data = self._read_to_end(self._position, self.size)
        self._position += len(data)
        return data

    def write(self, data: Any) -> int:
        byte_count = memoryview(data).nbytes
        if "a" in self.mode:
            self._position = self.append(data)
        else:
            self.write_at(self._position, data)
        self._position += byte_count
        return byte_count

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._check_open()
        offset = operator.index(offset)
        if whence == os.SEEK_CUR:
            offset += self._position
        elif whence == os.SEEK_END:
            offset += self.size
        elif whence != os.SEEK_SET:
            raise ValueError(f"whence {whence} is not SEEK_SET, SEEK_CUR or SEEK_END")
        self._position = check_unsigned("offset", offset)
        return offset

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else size
        self._call("truncate_file", check_unsigned("size", size))
        return size

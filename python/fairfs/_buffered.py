"""The buffered files of the fsspec file system."""
import copy
import io
import os
from typing import Any

from fairfs.file import File


class BufferedFile(io.BufferedIOBase):
    """Wraps a class of `io` instead of deriving from it, because NumPy 1 takes those for real descriptors."""

    raw: File

    def __init__(self, file: File, buffer_size: int) -> None:
        self.raw, self.name, self.mode = file, file.name, file.mode
        self._buffer_size = buffer_size
        stream_type = io.BufferedReader if file.readable() else io.BufferedWriter
        self._stream: Any = (io.BufferedRandom if "+" in file.mode else stream_type)(file, buffer_size)

    @property
    def closed(self) -> bool:
        return self.raw.closed

    def close(self) -> None:
        self._stream.close()

    def flush(self) -> None:
        self._stream.flush()

    def readable(self) -> bool:
        return self.raw.readable()

    def writable(self) -> bool:
        return self.raw.writable()

    def seekable(self) -> bool:
        return True

    def read(self, size: int | None = -1) -> bytes:
        return self._stream.read(size)

    def read1(self, size: int = -1) -> bytes:
        return self._stream.read1(size)

    def readinto(self, buffer: Any) -> int:
        return self._stream.readinto(buffer)

    def readline(self, size: int | None = -1) -> bytes:
        return self._stream.readline(size)

    def peek(self, size: int = 0) -> bytes:
        return self._stream.peek(size)

    def write(self, data: Any) -> int:
        return self._stream.write(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._stream.seek(offset, whence)

    def tell(self) -> int:
        return self._stream.tell()

    def truncate(self, size: int | None = None) -> int:
        return self._stream.truncate(size)

    def __getstate__(self) -> None:
        raise TypeError(f"cannot copy or pickle {self.name}, which may have buffered writes")


class Reader(BufferedFile):
    """Picklable, as dask requires of the files under a lazily loaded data set."""

    def __init__(self, file: File, buffer_size: int, position: int = 0) -> None:
        file.seek(position)
        super().__init__(file, buffer_size)

    def __reduce__(self) -> tuple[Any, ...]:
        return Reader, (copy.copy(self.raw), self._buffer_size, self.tell())

    @property
    def size(self) -> int:
        return self.raw.size

"""The fsspec file system for fairfs:// URLs. The method names and signatures are fsspec's."""
import datetime
import errno
import io
import os
import posixpath
import shutil
import stat
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, BinaryIO, TypeVar

from fsspec import AbstractFileSystem

from fairfs.client import Client
from fairfs.file import File
from fairfs.records import Attributes

_MISSING_ERRORS = (FileNotFoundError, NotADirectoryError)
_TYPE_NAMES = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
_MAX_CONCURRENT_FILE_COUNT = 32
_BUFFER_SIZE = 1 << 20
Item = TypeVar("Item")


def _map_concurrently(function: Callable[[Item], Any], items: Iterable[Item]) -> list[Any]:
    items = list(items)
    if len(items) <= 1:
        return list(map(function, items))
    with ThreadPoolExecutor(_MAX_CONCURRENT_FILE_COUNT) as pool:
        return list(pool.map(function, items))


def _describe_entry(path: str, attributes: Attributes) -> dict[str, Any]:
    return {
        "name": path,
        "type": _TYPE_NAMES.get(stat.S_IFMT(attributes.mode), "other"),
        "size": attributes.size,
        "mode": attributes.mode,
        "uid": attributes.uid,
        "gid": attributes.gid,
        "ino": attributes.inode,
        "mtime": attributes.modification_time_ns / 1e9,
    }


class _Reader(io.BufferedReader):
    """Picklable, as dask requires of the files under a lazily loaded data set."""

    def __init__(self, file: File, buffer_size: int, position: int = 0) -> None:
        file.seek(position)
        super().__init__(file, buffer_size)
        self._file, self._buffer_size = file, buffer_size

    def __reduce__(self) -> tuple[Any, ...]:
        return _Reader, (self._file, self._buffer_size, self.tell())

    @property
    def size(self) -> int:
        return self._file.size


class FairfsFileSystem(AbstractFileSystem):
    """The options are those of `Client`. With `auto_mkdir`, creating a file creates its parents."""

    protocol = "fairfs"
    root_marker = "/"

    def __init__(
        self,
        config_path: str | None = None,
        job: str = "",
        timeout_s: float | None = None,
        thread_count: int = 1,
        auto_mkdir: bool = True,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.client = Client(config_path, job=job, timeout_s=timeout_s, thread_count=thread_count)
        self.auto_mkdir = auto_mkdir

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return _describe_entry(path, self.client.stat(path))

    def ls(self, path: str, detail: bool = False, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            entries = {
                posixpath.join(path, name): attributes
                for name, attributes in self.client.list_directory(path).items()
            }
        except NotADirectoryError:
            entries = {path: self.client.stat(path)}
        if not detail:
            return list(entries)
        return [
            _describe_entry(name, attributes) if attributes.is_size_exact else self.info(name)
            for name, attributes in entries.items()
        ]

    def _get_type(self, path: str) -> str | None:
        """Unlike fsspec's defaults, this does not report an unreachable file as a missing one."""
        try:
            return self.info(path)["type"]
        except _MISSING_ERRORS:
            return None

    def exists(self, path: str, **options: Any) -> bool:
        return self._get_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.info(path)["mtime"], datetime.timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if create_parents:
            self.client.make_directories(self._parent(path))
        self.client.make_directory(self._strip_protocol(path))

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok:
            self.client.make_directories(self._strip_protocol(path))
        else:
            self.mkdir(path)

    def rmdir(self, path: str) -> None:
        self.client.remove_directory(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        try:
            self.client.unlink(self._strip_protocol(path))
        except IsADirectoryError:
            self.rmdir(path)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, **options: Any) -> None:
        """Rename atomically. Lists, patterns and moves into a directory are copied, as fsspec defines."""
        if isinstance(path1, list) or not self.exists(path1) or self.isdir(path2):
            return super().mv(path1, path2, recursive=recursive, **options)
        if self.auto_mkdir:
            self.client.make_directories(self._parent(path2))
        self.client.rename(self._strip_protocol(path1), self._strip_protocol(path2))

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        source_info = self.info(path1)
        if source_info["type"] == "directory":
            return self.makedirs(path2, exist_ok=True)
        if self.exists(path2) and self.info(path2)["ino"] == source_info["ino"]:
            raise shutil.SameFileError(errno.EINVAL, "the source and destination are one file", path2)
        with self._open_raw(path1, "rb") as source, self._open_raw(path2, "wb") as destination:
            while data := source.read(self.blocksize):
                destination.write(data)

    def _open_raw(self, path: str, mode: str) -> File:
        try:
            return self.client.open(self._strip_protocol(path), mode)
        except FileNotFoundError:
            if "r" in mode or not self.auto_mkdir:
                raise
        self.client.make_directories(self._parent(path))
        return self.client.open(self._strip_protocol(path), mode)

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        **options: Any,
    ) -> File | BinaryIO:
        if not autocommit:
            raise NotImplementedError("fairfs has no transactions; write to a temporary name and rename it")
        file = self._open_raw(path, mode)
        if block_size == 0:
            return file
        buffer_size = block_size or _BUFFER_SIZE
        if "+" in mode:
            return io.BufferedRandom(file, buffer_size)
        return _Reader(file, buffer_size) if file.readable() else io.BufferedWriter(file, buffer_size)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        with self._open_raw(path, "rb") as file:
            start, end, _ = slice(start, end).indices(file.size)
            return file.read_at(start, max(end - start, 0))

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """`on_error` covers only missing files: Zarr would fill in a chunk that failed for another reason."""
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(path, **options)

        def read_file(file_path: str) -> bytes | OSError:
            try:
                return self.cat_file(file_path, **options)
            except (*_MISSING_ERRORS, IsADirectoryError) as error:
                if on_error == "raise":
                    raise
                return error

        return {
            file_path: result
            for file_path, result in zip(paths, _map_concurrently(read_file, paths))
            if on_error == "return" or isinstance(result, bytes)
        }

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        with self._open_raw(path, "xb" if mode == "create" else "wb") as file:
            file.write(value)

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        values = path if isinstance(path, dict) else {os.fspath(path): value}
        _map_concurrently(lambda name: self.pipe_file(name, values[name], **options), values)

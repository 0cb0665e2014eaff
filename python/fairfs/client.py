"""Connections and operations on paths."""
import ctypes
import math
import os
import stat
import weakref
from typing import Any, Self

from fairfs import _library
from fairfs._library import Path, check_unsigned, encode_relative_path, encode_text
from fairfs.file import File
from fairfs.records import Attributes, Layout, Usage

_MAX_SYMLINK_SIZE = 4096


class _Connection:
    """Owns a fairfs_client. Each call holds a reference, so none outlives the handle."""

    def __init__(self, options: _library.ClientOptions, config_path: str) -> None:
        library = _library.load_library()
        self.process_id = os.getpid()
        self.handle = ctypes.c_void_p()
        try:
            _library.check_error(library.fairfs_connect(options, self.handle), config_path or None)
        except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError) as error:
            # The caller would take these types for an answer about its own path.
            raise ConnectionError(error.errno, error.strerror, error.filename) from None
        self._finalizer = weakref.finalize(self, library.fairfs_disconnect, self.handle)
        self._finalizer.atexit = False  # Other exit handlers may still use the client.


class Client:
    """A thread-safe client that connects on first use, and again after a fork or unpickling.

    `config_path` defaults to $FAIRFS_CONFIG, and `job` to the job of the process. Operations are retried for
    `timeout_s`, by default without a deadline.
    """

    def __init__(
        self,
        config_path: Path | None = None,
        *,
        job: str = "",
        timeout_s: float | None = None,
        thread_count: int = 1,
    ) -> None:
        if timeout_s is not None and not 0 < timeout_s < 2**32:
            raise ValueError(f"timeout_s {timeout_s} is not in (0, 2**32)")
        config_path = config_path or os.environ.get("FAIRFS_CONFIG")
        self.config_path = os.path.abspath(config_path) if config_path else ""
        self.job = job
        self._timeout_ms = _library.NO_TIMEOUT if timeout_s is None else math.ceil(timeout_s * 1000)
        self._thread_count = check_unsigned("thread_count", thread_count, 32)
        self._connection: _Connection | None = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_connection": None}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the connection. Open files stay usable."""
        self._connection = None

    def _call(self, operation: str, path: Path | None, *arguments: object) -> None:
        connection = self._connection
        if connection is None or connection.process_id != os.getpid():
            options = _library.ClientOptions(
                encode_text(self.config_path), encode_text(self.job), self._thread_count, self._timeout_ms
            )
            connection = self._connection = _Connection(options, self.config_path)
        path_arguments: tuple[object, ...] = ()
        if path is not None:
            path_arguments = encode_relative_path(path) if operation.endswith("_at") else (encode_text(path),)
        _library.call(operation, path, connection.handle, *path_arguments, *arguments)

    def open(
        self,
        path: Path,
        mode: str = "r",
        *,
        permissions: int = 0o644,
        layout: Layout | None = None,
        write_behind_bytes: int = 0,
    ) -> File:
        """Open an unbuffered binary file. `permissions` and `layout` apply to a new file."""
        return File(
            self, path, mode, permissions=permissions, layout=layout, write_behind_bytes=write_behind_bytes
        )

    def stat(self, path: Path, *, follow_symlink: bool = True) -> Attributes:
        attributes = _library.RawAttributes()
        self._call("stat_at", path, follow_symlink, attributes)
        return attributes.convert()

    def list_directory(self, path: Path) -> dict[str, Attributes]:
        """Return the entries in order of name."""
        entries = {}

        def add_entry(user_data: object, name: bytes, attributes: Any) -> int:
            entries[os.fsdecode(name)] = attributes.contents.convert()
            return 0

        self._call("list_directory_at", path, _library.EntryVisitor(add_entry), None)
        return entries

    def make_directory(self, path: Path, permissions: int = 0o755) -> int:
        """Return the inode number of the new directory."""
        inode = ctypes.c_uint64()
        self._call("make_directory_at", path, check_unsigned("permissions", permissions, 12), inode)
        return inode.value

    def make_directories(self, path: Path) -> None:
        """Create the directory and its parents, unless they exist."""
        try:
            self._make_directory_if_missing(path)
        except FileNotFoundError:
            parent = os.path.dirname(os.fspath(path).rstrip("/"))
            if not parent.strip("/"):
                raise
            self.make_directories(parent)
            self._make_directory_if_missing(path)

    def _make_directory_if_missing(self, path: Path) -> None:
        try:
            self.make_directory(path)
        except FileExistsError:
            if not stat.S_ISDIR(self.stat(path).mode):
                raise

    def remove_directory(self, path: Path) -> None:
        self._call("remove_directory_at", path)

    def remove_tree(self, path: Path) -> None:
        """Remove an entry of any type with its contents, following no symlink."""
        self._call("remove_tree", path)

    def unlink(self, path: Path) -> None:
        self._call("unlink", path)

    def rename(self, source: Path, destination: Path, *, may_replace: bool = True) -> None:
        self._call("rename_at", source, *encode_relative_path(destination), may_replace)

    def link(self, source: Path, destination: Path) -> None:
        self._call("link", source, encode_text(destination))

    def make_symlink(self, target: Path, path: Path) -> None:
        self._call("make_symlink", target, encode_text(path))

    def read_link(self, path: Path) -> str:
        target = ctypes.create_string_buffer(_MAX_SYMLINK_SIZE)
        self._call("read_link", path, target, len(target))
        return os.fsdecode(target.value)

    def set_attributes(
        self,
        path: Path,
        *,
        permissions: int | None = None,
        uid: int | None = None,
        gid: int | None = None,
        access_time_ns: int | None = None,
        modification_time_ns: int | None = None,
    ) -> None:
        changes = _library.AttributeChanges()
        for name, value in {"mode": permissions, "uid": uid, "gid": gid}.items():
            if value is not None:
                setattr(changes, name, ctypes.pointer(ctypes.c_uint32(check_unsigned(name, value, 32))))
        times = {"access_time_ns": access_time_ns, "modification_time_ns": modification_time_ns}
        for name, value in times.items():
            if value is not None:
                setattr(changes, name, ctypes.pointer(ctypes.c_int64(check_unsigned(name, value))))
        self._call("set_attributes_at", path, changes)

    def copy_permissions(self, source: Path, destination: Path) -> None:
        """Give a new directory the owner, group, mode, ACLs, user attributes and any layout of `source`."""
        self._call("copy_permissions_at", source, *encode_relative_path(destination))

    def get_layout(self, path: Path) -> Layout:
        layout = _library.RawLayout()
        self._call("get_layout", path, layout)
        return Layout(layout.stripe_unit, layout.stripe_count)

    def set_layout(self, path: Path, layout: Layout) -> None:
        """Constrain a file's future segments or a directory's future entries."""
        self._call("set_layout", path, _library.convert_layout(layout))

    def get_usage(self) -> Usage:
        usage = _library.RawUsage()
        self._call("get_usage", None, usage)
        return Usage(usage.capacity_bytes, usage.free_bytes, usage.file_count)

"""A minimal ctypes binding of fairfs.h that preserves the library's error codes and classes."""
import ctypes
import os
from ctypes import byref, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

from harness.build import LIBRARY_PATH

library = ctypes.CDLL(str(LIBRARY_PATH))
library.fairfs_get_error_message.restype = c_char_p
READ, WRITE, CREATE, EXCLUSIVE, TRUNCATE = 1, 2, 4, 8, 16
UNLOCK, LOCK_SHARED, LOCK_EXCLUSIVE = 0, 1, 2
NO_TIMEOUT = 2**63 - 1


class ClientOptions(ctypes.Structure):
    _fields_ = [
        ("config_path", c_char_p),
        ("job", c_char_p),
        ("thread_count", c_uint32),
        ("timeout_ms", c_int64),
    ]


class CallOptions(ctypes.Structure):
    _fields_ = [("timeout_ms", c_int64), ("cancellation", c_void_p)]


class OpenOptions(ctypes.Structure):
    _fields_ = [("job", c_char_p), ("layout", c_void_p), ("write_behind_bytes", c_uint64)]


class Attributes(ctypes.Structure):
    _fields_ = [
        ("inode", c_uint64),
        ("mode", c_uint32),
        ("link_count", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("size", c_uint64),
        ("is_size_exact", c_int),
        ("access_time_ns", c_int64),
        ("modification_time_ns", c_int64),
        ("change_time_ns", c_int64),
    ]


EntryVisitor = ctypes.CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)


class LibraryError(OSError):
    def __init__(self, code: int) -> None:
        super().__init__(library.fairfs_convert_to_errno(code), library.fairfs_get_error_message().decode())
        self.code = code
        self.error_class = ("retryable", "unknown", "permanent")[library.fairfs_classify_error(code)]


def call_library(name: str, *arguments: object, timeout_ms: int = 0) -> None:
    if code := getattr(library, f"fairfs_{name}")(*arguments, byref(CallOptions(timeout_ms, None))):
        raise LibraryError(code)


class File:
    def __init__(self, pointer: c_void_p) -> None:
        self._pointer = pointer

    def read_at(self, offset: int, length: int, timeout_ms: int = 0) -> bytes:
        buffer, read_length = ctypes.create_string_buffer(length), c_size_t()
        call_library(
            "read",
            self._pointer,
            c_uint64(offset),
            buffer,
            c_size_t(length),
            byref(read_length),
            timeout_ms=timeout_ms,
        )
        return buffer.raw[: read_length.value]

    def write_at(self, offset: int, data: bytes, timeout_ms: int = 0) -> None:
        call_library(
            "write", self._pointer, c_uint64(offset), data, c_size_t(len(data)), timeout_ms=timeout_ms
        )

    def append_data(self, data: bytes, timeout_ms: int = 0) -> int:
        offset = c_uint64()
        call_library("append", self._pointer, data, c_size_t(len(data)), byref(offset), timeout_ms=timeout_ms)
        return offset.value

    def get_size(self, timeout_ms: int = 0) -> int:
        attributes = Attributes()
        call_library("stat_file", self._pointer, byref(attributes), timeout_ms=timeout_ms)
        return attributes.size

    def set_size(self, size: int, timeout_ms: int = 0) -> None:
        call_library("truncate_file", self._pointer, c_uint64(size), timeout_ms=timeout_ms)

    def set_lock(self, mode: int, wait: bool = True, timeout_ms: int = 0) -> None:
        call_library(
            "set_lock", self._pointer, mode, c_uint64(0), c_uint64(2**62), int(wait), timeout_ms=timeout_ms
        )

    def sync_data(self, timeout_ms: int = 0) -> None:
        call_library("sync", self._pointer, timeout_ms=timeout_ms)

    def close(self, timeout_ms: int = 0) -> None:
        call_library("close", self._pointer, timeout_ms=timeout_ms)


class Client:
    def __init__(self, config_path: Path | str) -> None:
        self._pointer = c_void_p()
        options = ClientOptions(os.fsencode(config_path), None, 1, NO_TIMEOUT)
        if code := library.fairfs_connect(byref(options), byref(self._pointer)):
            raise LibraryError(code)

    def open_file(self, path: str, flags: int, write_behind_bytes: int = 0, timeout_ms: int = 0) -> File:
        pointer = c_void_p()
        call_library(
            "open",
            self._pointer,
            path.encode(),
            flags,
            0o644,
            byref(OpenOptions(None, None, write_behind_bytes)),
            byref(pointer),
            timeout_ms=timeout_ms,
        )
        return File(pointer)

    def get_attributes(self, path: str, timeout_ms: int = 0) -> Attributes:
        attributes = Attributes()
        call_library("stat", self._pointer, path.encode(), 0, byref(attributes), timeout_ms=timeout_ms)
        return attributes

    def list_directory(self, path: str) -> list[str]:
        names = []

        def visit_entry(context: object, name: bytes, attributes: object) -> int:
            names.append(name.decode())
            return 0

        call_library("list_directory", self._pointer, path.encode(), EntryVisitor(visit_entry), None)
        return names

    def make_directory(self, path: str, timeout_ms: int = 0) -> None:
        call_library("make_directory", self._pointer, path.encode(), 0o755, timeout_ms=timeout_ms)

    def remove_directory(self, path: str, timeout_ms: int = 0) -> None:
        call_library("remove_directory", self._pointer, path.encode(), timeout_ms=timeout_ms)

    def rename_path(self, source: str, destination: str, timeout_ms: int = 0) -> None:
        call_library("rename", self._pointer, source.encode(), destination.encode(), 1, timeout_ms=timeout_ms)

    def unlink_path(self, path: str, timeout_ms: int = 0) -> None:
        call_library("unlink", self._pointer, path.encode(), timeout_ms=timeout_ms)

"""The same file operations through the library and through a mount."""
import ctypes
import fcntl
import os

import fairfs
from fairfs import _library
from read_paths import READ_PATHS

_UNLOCK, _LOCK_EXCLUSIVE = 0, 2


class LibraryFile:
    def __init__(self, file):
        self.read_at, self.write_at, self.append = file.read_at, file.write_at, file.append
        self.truncate, self.sync, self.close = file.truncate, file.sync, file.close
        self._file = file

    def read_through(self, path_name, offset, length):
        return self.read_at(offset, length)

    def get_size(self):
        return self._file.size

    def get_inode(self):
        return self._file.stat().inode

    def set_lock(self, is_locked):
        self._file._call("set_lock", _LOCK_EXCLUSIVE if is_locked else _UNLOCK, 0, 8, 1)


class LibraryInterface:
    def __init__(self, config_path):
        # The Python package has no locks.
        _library.load_library().fairfs_set_lock.argtypes = [
            ctypes.c_void_p,
            ctypes.c_int,
            ctypes.c_uint64,
            ctypes.c_uint64,
            ctypes.c_int,
            ctypes.POINTER(_library.CallOptions),
        ]
        self._client = fairfs.Client(config_path)
        self.unlink, self.rename = self._client.unlink, self._client.rename

    def open(self, path, mode="r+"):
        return LibraryFile(self._client.open(path, mode))

    def get_inode(self, path):
        return self._client.stat(path).inode

    def get_size(self, path):
        return self._client.stat(path).size


class MountFile:
    def __init__(self, descriptor):
        self.descriptor = descriptor

    def read_at(self, offset, length):
        return os.pread(self.descriptor, length, offset)

    def read_through(self, path_name, offset, length):
        return READ_PATHS[path_name](self.descriptor, offset, length)

    def write_at(self, offset, data):
        if (count := os.pwrite(self.descriptor, data, offset)) != len(data):
            raise OSError(f"short write: {count} of {len(data)} bytes")

    def append(self, data):
        if (count := os.write(self.descriptor, data)) != len(data):
            raise OSError(f"short append: {count} of {len(data)} bytes")

    def truncate(self, size):
        os.ftruncate(self.descriptor, size)

    def sync(self):
        os.fsync(self.descriptor)

    def close(self):
        os.close(self.descriptor)

    def get_size(self):
        return os.fstat(self.descriptor).st_size

    def get_inode(self):
        return os.fstat(self.descriptor).st_ino

    def set_lock(self, is_locked):
        fcntl.lockf(self.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN, 8)

    def set_flock(self, is_locked):
        fcntl.flock(self.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)


class MountInterface:
    _FLAGS_BY_MODE = {
        "r": os.O_RDONLY,
        "r+": os.O_RDWR,
        "x+": os.O_RDWR | os.O_CREAT | os.O_EXCL,
        "a+": os.O_RDWR | os.O_CREAT | os.O_APPEND,
    }

    def __init__(self, root):
        self._root = str(root)

    def open(self, path, mode="r+"):
        return MountFile(os.open(self._root + path, self._FLAGS_BY_MODE[mode], 0o644))

    def unlink(self, path):
        os.unlink(self._root + path)

    def rename(self, source, destination):
        os.rename(self._root + source, self._root + destination)

    def get_inode(self, path):
        return os.stat(self._root + path).st_ino

    def get_size(self, path):
        return os.stat(self._root + path).st_size


INTERFACE_NAMES = ("library", "mount-a", "mount-b")


def open_interface(directory, name):
    if name == "library":
        return LibraryInterface(directory / "cluster.toml")
    return MountInterface(directory / name)

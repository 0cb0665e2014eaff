"""Shared mappings that may be longer than their file."""
import ctypes
import mmap

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p


class Mapping:
    def __init__(self, descriptor, length):
        self.length = length
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        self.address = LIBC.mmap(None, length, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))

    def load_bytes(self, offset, length):
        return ctypes.string_at(self.address + offset, length)

    def store_bytes(self, offset, data):
        ctypes.memmove(self.address + offset, data, len(data))

    def flush_pages(self):
        if LIBC.msync(ctypes.c_void_p(self.address), self.length, 4) != 0:
            raise OSError(ctypes.get_errno(), "msync failed")

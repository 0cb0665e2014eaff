"""Blocking io_uring calls. Each returns a byte count or a negative error number."""
import ctypes
import subprocess
from pathlib import Path


def build_library(output_directory):
    path = output_directory / "ring_calls.so"
    source = Path(__file__).with_name("ring_calls.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, source, "-luring"], check=True)
    library = ctypes.CDLL(str(path))
    library.create_ring.restype = ctypes.c_void_p
    return library


class Ring:
    """With `is_wrapped`, the submission queue has wrapped around, as in any long-running program."""

    def __init__(self, library, is_wrapped):
        self.library = library
        self.ring = ctypes.c_void_p(library.create_ring(*((8, 8) if is_wrapped else (4096, 0))))

    def write_data(self, descriptor, data, offset, flags=0):
        return self.library.run_transfer(
            self.ring, 1, descriptor, data, len(data), ctypes.c_long(offset), flags
        )

    def read_into(self, descriptor, buffer, offset):
        return self.library.run_transfer(
            self.ring, 0, descriptor, buffer, len(buffer), ctypes.c_long(offset), 0
        )

"""Random calls, one at a time, on many descriptors and mappings of one file, compared with a bytearray."""
import mmap
import os
import random

from read_paths import READ_PATHS

_MAX_SIZE = 40_000
_OPEN_FLAGS = [
    os.O_RDONLY,
    os.O_RDWR,
    os.O_RDWR,
    os.O_WRONLY,
    os.O_WRONLY | os.O_APPEND,
    os.O_RDWR | os.O_APPEND,
]


class DescriptorModel:
    def __init__(self, paths, seed):
        """`paths` name one new file through different mounts."""
        self._paths, self._random = paths, random.Random(seed)
        self._contents = bytearray()
        self._descriptors = {}  # The mount's index and the flags of each.
        self._mappings = []
        self.history = []
        paths[0].touch(exist_ok=False)

    def run_step(self):
        steps = [self._open, self._close, self._write, self._truncate, self._map, self._write_mapping]
        steps += [self._read, self._read_mapping, self._query_size]
        self._random.choices(steps, [2, 2, 6, 1, 1, 2, 8, 3, 2])[0]()

    def close(self):
        for mapping in self._mappings:
            mapping.close()
        for descriptor in self._descriptors:
            os.close(descriptor)

    def _check_equal(self, actual, expected):
        if actual != expected:
            if isinstance(actual, bytes):
                offset = len(os.path.commonprefix([actual, bytes(expected)]))
                actual, expected = [
                    (len(data), offset, data[offset:][:8].hex()) for data in (actual, expected)
                ]
            raise AssertionError(f"got {actual}, expected {expected}, after {self.history[-12:]}")

    def _choose_descriptor(self, operation, excluded_mode=None):
        candidates = [
            descriptor
            for descriptor, (_, flags) in self._descriptors.items()
            if flags & os.O_ACCMODE != excluded_mode
        ]
        if not candidates:
            return None
        descriptor = self._random.choice(candidates)
        self.history.append([operation, descriptor, *self._descriptors[descriptor]])
        return descriptor

    def _resize(self, size):
        self._contents = self._contents[:size].ljust(size, b"\0")

    def _open(self):
        if len(self._descriptors) == 5:
            return
        index, flags = self._random.randrange(len(self._paths)), self._random.choice(_OPEN_FLAGS)
        if flags != os.O_RDONLY and self._random.random() < 0.1:
            flags |= os.O_TRUNC
            self._resize(0)
        self.history.append(["open", index, flags])
        self._descriptors[os.open(self._paths[index], flags)] = index, flags

    def _close(self):
        if self._mappings and self._random.random() < 0.4:
            self.history.append(["unmap"])
            self._mappings.pop(0).close()
        elif (descriptor := self._choose_descriptor("close")) is not None:
            os.close(descriptor)
            del self._descriptors[descriptor]

    def _write(self):
        if (descriptor := self._choose_descriptor("write", os.O_RDONLY)) is None:
            return
        data = self._random.randbytes(self._random.randrange(1, 6000))
        offset = self._random.randrange(min(len(self._contents) + 5000, _MAX_SIZE))
        flags = os.RWF_APPEND if self._random.random() < 0.1 else 0
        self.history[-1] += [offset, len(data), flags]
        self._check_equal(os.pwritev(descriptor, [data], offset, flags), len(data))
        if flags or self._descriptors[descriptor][1] & os.O_APPEND:
            offset = len(self._contents)
        self._resize(max(len(self._contents), offset))
        self._contents[offset : offset + len(data)] = data

    def _truncate(self):
        if (descriptor := self._choose_descriptor("truncate", os.O_RDONLY)) is None:
            return
        size, is_allocation = self._random.randrange(1, _MAX_SIZE), self._random.random() < 0.3
        self.history[-1] += [size, is_allocation]
        os.posix_fallocate(descriptor, 0, size) if is_allocation else os.ftruncate(descriptor, size)
        self._resize(max(size, len(self._contents)) if is_allocation else size)

    def _map(self):
        if len(self._mappings) == 3 or not self._contents:
            return
        if (descriptor := self._choose_descriptor("map", os.O_WRONLY)) is not None:
            is_writable = self._descriptors[descriptor][1] & ~os.O_TRUNC == os.O_RDWR
            self._mappings.append(
                mmap.mmap(
                    descriptor,
                    len(self._contents),
                    access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ,
                )
            )

    def _choose_mapping(self, operation):
        """Return a mapping and its length within the file."""
        if not self._mappings:
            return None, 0
        index = self._random.randrange(len(self._mappings))
        self.history.append([operation, index])
        return self._mappings[index], min(len(self._mappings[index]), len(self._contents))

    def _write_mapping(self):
        mapping, length = self._choose_mapping("write mapping")
        if length == 0 or memoryview(mapping).readonly:
            return
        offset = self._random.randrange(length)
        data = self._random.randbytes(min(length - offset, self._random.randrange(1, 100)))
        self.history[-1] += [offset, len(data)]
        mapping[offset : offset + len(data)] = self._contents[offset : offset + len(data)] = data
        mapping.flush()

    def _read_mapping(self):
        mapping, length = self._choose_mapping("read mapping")
        if length != 0:
            self._check_equal(mapping[:length], self._contents[:length])

    def _read(self):
        if (descriptor := self._choose_descriptor("read", os.O_WRONLY)) is None:
            return
        read_path, offset = self._random.choice(list(READ_PATHS)), self._random.randrange(
            len(self._contents) + 9
        )
        self.history[-1] += [read_path, offset]
        self._check_equal(
            READ_PATHS[read_path](descriptor, offset, _MAX_SIZE), self._contents[offset:][:_MAX_SIZE]
        )

    def _query_size(self):
        if (descriptor := self._choose_descriptor("size")) is None:
            return
        is_seek = self._random.random() < 0.5
        self.history[-1].append(is_seek)
        size = os.lseek(descriptor, 0, os.SEEK_END) if is_seek else os.fstat(descriptor).st_size
        self._check_equal(size, len(self._contents))

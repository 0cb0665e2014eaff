"""One writer and several sequential and strided readers of a large file, checked against its versions.

Each 8-byte word contains the id of its write and its own index in the file.
"""
import collections
import contextlib
import os
import random
import threading
import time
from pathlib import Path
from typing import Callable, Iterator, Optional

import numpy

PAGE_SIZE = 4096
WORD_SIZE = 8
WORDS_PER_PAGE = PAGE_SIZE // WORD_SIZE
MIB = 1 << 20
MAX_CALL_SIZE = 40 * MIB  # More than one FUSE request.
WRITE_SIZES = [PAGE_SIZE, 17 * PAGE_SIZE, MIB, 9 * MIB, MAX_CALL_SIZE]
READ_SIZES = [1000, PAGE_SIZE, 47008, 1 << 17, MIB, 3 * MIB + 8, 32 * MIB, MAX_CALL_SIZE]


def encode_pages(write_id: int, first_page: int, end_page: int) -> bytes:
    indexes = numpy.arange(first_page * WORDS_PER_PAGE, end_page * WORDS_PER_PAGE, dtype=numpy.int64)
    return (indexes + (write_id << 32)).tobytes()


def find_read_error(versions: list[numpy.ndarray], offset: int, length: int, data: bytes) -> Optional[str]:
    """Each of `versions` has the write id of each page of the file, or 0 for a hole."""
    lengths = [min(max(len(version) * PAGE_SIZE - offset, 0), length) for version in versions]
    if not min(lengths) <= len(data) <= max(lengths):
        return f"length {len(data)}, expected {lengths}"
    words = numpy.frombuffer(data, numpy.int64)
    indexes = numpy.arange(len(words)) + offset // WORD_SIZE
    is_valid = numpy.zeros(len(words), bool)
    for version, valid_length in zip(versions, lengths):
        count = min(valid_length // WORD_SIZE, len(words))
        ids = version[indexes[:count] // WORDS_PER_PAGE].astype(numpy.int64)
        is_valid[:count] |= words[:count] == numpy.where(ids == 0, 0, (ids << 32) + indexes[:count])
    if is_valid.all():
        return None
    position = int(is_valid.argmin())
    page = int(indexes[position]) // WORDS_PER_PAGE
    expected = [int(version[page]) if page < len(version) else None for version in versions]
    return f"{(~is_valid).sum()} wrong words; page {page} has {words[position]:#x}, expected ids {expected}"


class VersionHistory:
    """The versions of one inode or name. The last one may be unacknowledged."""

    def __init__(self, version: object) -> None:
        self.versions: list = [version]
        self.acknowledged_index = 0

    @contextlib.contextmanager
    def add_version(self, version: object) -> Iterator[None]:
        self.versions.append(version)
        yield
        self.acknowledged_index += 1


class StreamModel:
    def __init__(self, paths: list[Path], max_size: int, seed: int) -> None:
        """`paths` name one new file through each mount. Its directory may set write-behind."""
        self.call_counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self._paths, self._max_page_count, self._seed = paths, max_size // PAGE_SIZE, seed
        self._random = random.Random(seed)
        self._histories: dict[int, VersionHistory] = {}
        self._write_count = 0
        self._last_change = ""
        self._inodes = VersionHistory(self._create_file(paths[0]))

    def _create_file(self, path: Path) -> int:
        with path.open("xb", 0) as file:
            inode = os.fstat(file.fileno()).st_ino
            self._histories[inode] = VersionHistory(numpy.zeros(0, numpy.int32))
        self._write_pages(path, self._histories[inode], 0, min(self._max_page_count, 12 * MIB // PAGE_SIZE))
        return inode

    def _write_pages(self, path: Path, history: VersionHistory, first_page: int, end_page: int) -> None:
        self._write_count += 1
        old_version = history.versions[-1]
        version = numpy.pad(old_version, (0, max(end_page - len(old_version), 0)))
        version[first_page:end_page] = self._write_count
        data = memoryview(encode_pages(self._write_count, first_page, end_page))
        call_size = max(self._random.choice(WRITE_SIZES), len(data) // 32)
        flags = self._random.choice([os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DSYNC])
        if first_page == len(old_version) and self._random.random() < 0.3:
            flags |= os.O_APPEND
        call_size -= call_size % PAGE_SIZE
        self._last_change = f"write {self._write_count} of pages {first_page}:{end_page}, {flags=:#o}, {path}"
        with open(os.open(path, flags), "wb", 0) as file, history.add_version(version):
            for position in range(0, len(data), call_size):
                piece = data[position : position + call_size]
                assert os.pwrite(file.fileno(), piece, first_page * PAGE_SIZE + position) == len(piece)
                self.call_counts["write"] += 1
            if not flags & os.O_DSYNC:
                self._random.choice([file.close, lambda: os.fsync(file)])()  # Each acknowledges write-behind.

    def _change_file(self) -> None:
        path = self._random.choice(self._paths)
        history = self._histories[self._inodes.versions[-1]]
        version = history.versions[-1]
        kind = self._random.choice(["overwrite"] * 4 + ["extend"] * 3 + ["truncate"] * 2 + ["rename"])
        if kind == "rename":
            with self._inodes.add_version(self._create_file(path.with_suffix(".new"))):
                path.with_suffix(".new").rename(path)
            self.call_counts[kind] += 1
        elif kind == "truncate" or len(version) == self._max_page_count and kind == "extend":
            page_count = self._random.randint(0, self._max_page_count)
            self._last_change = f"truncation to {page_count} pages, {path}"
            with history.add_version(numpy.pad(version, (0, self._max_page_count))[:page_count]):
                os.truncate(path, page_count * PAGE_SIZE)
            self.call_counts["truncate"] += 1
        else:
            first_page = len(version) if kind == "extend" else self._random.randrange(max(len(version), 1))
            end_page = first_page + self._random.choice(WRITE_SIZES) // PAGE_SIZE
            self._write_pages(path, history, first_page, min(end_page, self._max_page_count))
        time.sleep(self._random.choice([0, 0, 0.05, 0.3, 1.2]))  # Read-ahead needs a file without a writer.

    def _read_range(self, descriptor: int, history: VersionHistory, offset: int, length: int) -> int:
        first_index = history.acknowledged_index
        data = os.pread(descriptor, length, offset)
        versions = history.versions[first_index:]
        self.call_counts["read"] += 1
        self.call_counts["read bytes"] += len(data)
        self.call_counts["read during a change"] += len(versions) > 1
        if error := find_read_error(versions, offset, length, data):
            self.violations.append(
                f"{time.monotonic():.1f} {threading.current_thread().name}: {offset=} {length=}: {error}; "
                f"last change: {self._last_change}"
            )
        return len(data)

    def _read_streams(self, path: Path, generator: random.Random, must_stop: Callable[[], bool]) -> None:
        first_index = self._inodes.acknowledged_index
        with path.open("rb", 0) as file:
            inode = os.fstat(file.fileno()).st_ino
            self.call_counts["open"] += 1
            assert inode in self._inodes.versions[first_index:], f"{path} has the replaced inode {inode}"
            history = self._histories[inode]
            for _ in range(generator.randint(1, 6)):
                length = generator.choice(READ_SIZES)
                stride = length * generator.choice([1, 1, 1, 2, 7])
                size = len(history.versions[history.acknowledged_index]) * PAGE_SIZE
                offset = generator.choice([0, generator.randint(0, size), max(size - 6 * stride, 0)])
                offset -= offset % WORD_SIZE
                for _ in range(generator.randint(4, 60)):
                    count = self._read_range(file.fileno(), history, offset, length)
                    if must_stop() or count < length and generator.random() < 0.1:
                        break
                    offset += stride if count == length else count  # At the end, follows the writer.
                    time.sleep(generator.choice([0, 0, 0, 0.02]))

    def run_clients(self, must_stop: Callable[[], bool]) -> None:
        def repeat_action(action: Callable[..., None], *arguments: object) -> None:
            try:
                while not must_stop():
                    action(*arguments)
            except (OSError, AssertionError) as error:
                self.violations.append(f"{threading.current_thread().name}: {error!r}; {self._last_change}")

        threads = [threading.Thread(name="writer", target=repeat_action, args=(self._change_file,))]
        for index, path in enumerate(self._paths * 2):
            arguments = (self._read_streams, path, random.Random(f"{self._seed}/{index}"), must_stop)
            threads.append(threading.Thread(name=f"reader of {path}", target=repeat_action, args=arguments))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

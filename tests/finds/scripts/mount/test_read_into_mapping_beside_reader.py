"""B1, M2: node a reads a source file into its mapping of `output`, and calls msync. Node b only reads output.

The source is a local file in the working directory with O_DIRECT. --other-mount: a plain read from another
fairfs mount. --ring: an io_uring read from the same mount. --control omits the readers.
"""
import ctypes
import mmap
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict

SIZE = (1000 if "--ring" in sys.argv else 256) * KIB
IS_LIGHT = "--light" in sys.argv  # One reader with 10 reads per second; stops at the first error.
RING_SOURCE = """#include <liburing.h>
int ReadWithRing(int descriptor, void* buffer, int length, int offset) {
  static struct io_uring ring;
  struct io_uring_cqe* completion;
  if (!ring.ring_fd) io_uring_queue_init(8, &ring, 0);
  io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, buffer, length, offset);
  io_uring_submit(&ring);
  io_uring_wait_cqe(&ring, &completion);
  int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}"""


def run_reader():
    with open(node_b / "output", "rb", buffering=0) as file:
        while not IS_CONTROL and time.monotonic() < deadline:
            os.pread(file.fileno(), SIZE, 0)
            time.sleep(0.1 if IS_LIGHT else random.random() * 0.004)


def read_source(mapping, offset):
    if "--ring" not in sys.argv:
        return os.preadv(source, [mapping], offset)
    result = ring_library.ReadWithRing(source, (ctypes.c_char * SIZE).from_buffer(mapping), SIZE, offset)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


with LocalCluster(disk_size="256MiB") as cluster, tempfile.NamedTemporaryFile(dir=".") as local_file:
    node_a, node_b = [cluster.start_mount(name) for name in "ab"]
    source_data, source_path, flags = random.randbytes(2 * SIZE), local_file.name, os.O_DIRECT
    if "--other-mount" in sys.argv:
        source_path, flags = cluster.start_mount("c") / "input", 0
    elif "--ring" in sys.argv:
        source_path, flags, library_path = node_a / "input", 0, cluster.directory / "ring.so"
        subprocess.run(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-luring",
                        "-o", library_path], input=RING_SOURCE, text=True, check=True)
        ring_library = ctypes.CDLL(str(library_path))
    with open(source_path, "wb") as file:
        file.write(source_data)
    (node_a / "output").write_bytes(bytes(SIZE))
    deadline, times, errors = time.monotonic() + 15, [], []
    readers = [multiprocessing.Process(target=run_reader) for _ in range(1 if IS_LIGHT else 3)]
    for reader in readers:
        reader.start()
    source = os.open(source_path, os.O_RDONLY | flags)
    with open(node_a / "output", "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        while (start_time := time.monotonic()) < deadline and not (IS_LIGHT and errors):
            offset = random.randrange(SIZE // 4096) * 4096
            try:
                length = read_source(mapping, offset)
                mapping.flush()
                if length != SIZE or (node_b / "output").read_bytes() != source_data[offset:offset + SIZE]:
                    errors.append(f"wrong data after a read of {length} bytes")
            except OSError as error:
                errors.append(str(error))
            times.append(round(time.monotonic() - start_time, 2))
    for reader in readers:
        reader.join(20)
    print("after close, `fairfs get` is right:", cluster.read_file("/output") == source_data[offset:][:SIZE])
print(f"{len(times)} rounds of up to {max(times)} s; expected no errors, got {len(errors)}: {set(errors)}")
exit_with_verdict(bool(errors) or ("--ring" in sys.argv and max(times) > 4))

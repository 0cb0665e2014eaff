"""sendfile gives EIO beside another node's append if this node has earlier written and then shortened the
file.

Node a writes 20,000 bytes and truncates the file to 1,000. Both calls return. After a pause, node b appends
100 bytes while readers on node a call sendfile. --control writes only 1,000 bytes before the same truncation.
"""
import collections
import errno
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

FILE_COUNT = 150
READER_COUNT = 3


def read_with_sendfile(directory, current_index, results):
    counts = collections.Counter()
    descriptors = [os.open(directory / str(index), os.O_RDONLY) for index in range(FILE_COUNT)]
    copy = os.memfd_create("copy")
    while (index := current_index.value) < FILE_COUNT:
        os.lseek(copy, 0, os.SEEK_SET)
        try:
            data = os.pread(copy, os.sendfile(copy, descriptors[index], 0, 65536), 0)
            counts[
                "correct" if data in (b"a" * 1000, b"a" * 1000 + b"b" * 100) else f"length {len(data)}"
            ] += 1
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
    results.put(counts)


with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    for index in range(FILE_COUNT):
        descriptor = os.open(mount_a / str(index), os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"a" * (1000 if IS_CONTROL else 20000))
        os.ftruncate(descriptor, 1000)
    current_index, results = multiprocessing.RawValue("i", 0), multiprocessing.Queue()
    for _ in range(READER_COUNT):
        multiprocessing.Process(
            target=read_with_sendfile, args=(mount_a, current_index, results), daemon=True
        ).start()
    time.sleep(5)
    for index in range(FILE_COUNT):
        current_index.value = index
        time.sleep(0.02)
        with open(mount_b / str(index), "ab", 0) as file:
            file.write(b"b" * 100)
    current_index.value = FILE_COUNT
    counts = sum((results.get(timeout=60) for _ in range(READER_COUNT)), collections.Counter())
    print("expected only correct results, got", dict(counts))
exit_with_verdict(set(counts) != {"correct"})

"""Bytes that `read` stores in a shared mapping must reach the file at `msync`.

A process on mount A maps an output file, fills its first 4 MiB with `read` calls from an input file, and
calls `msync`. Meanwhile a process on mount B writes one byte after that range every 2 ms (case "remote
write"), or a process on mount A only opens and closes the output file every 2 ms (case "local open"). There
is no fault; the disks are the modelled hard disks. With --control, nothing else uses the file.
"""
import mmap
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

SIZE = 4 * MIB
READ_SIZE = 2 * MIB
PAGE_SIZE = 4096


def write_other_bytes(path, stop_event):
    descriptor = os.open(path, os.O_WRONLY)
    while not stop_event.wait(0.002):
        os.pwrite(descriptor, b"b", SIZE + MIB - 1)


def open_and_close(path, stop_event):
    while not stop_event.wait(0.002):
        os.close(os.open(path, os.O_RDONLY))


def count_wrong_pages(data, expected):
    return sum(
        data[offset : offset + PAGE_SIZE] != expected[offset : offset + PAGE_SIZE]
        for offset in range(0, SIZE, PAGE_SIZE)
    )


with LocalCluster(options=["--disk-model"]) as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    expected = os.urandom(SIZE)
    wrong_page_total = 0
    for name, task, mount_point in (
        ("remote_write", write_other_bytes, second_mount),
        ("local_open", open_and_close, first_mount),
    ):
        (second_mount / f"{name}.input").write_bytes(expected)
        with open(first_mount / name, "wb") as output:
            output.truncate(SIZE + MIB)
        stop_event = multiprocessing.Event()
        other_process = multiprocessing.Process(target=task, args=(mount_point / name, stop_event))
        if not IS_CONTROL:
            other_process.start()
            time.sleep(0.5)
        with open(first_mount / name, "r+b") as output, open(
            first_mount / f"{name}.input", "rb", buffering=0
        ) as source:
            with mmap.mmap(output.fileno(), SIZE) as mapping, memoryview(mapping) as view:
                for offset in range(0, SIZE, READ_SIZE):
                    assert source.readinto(view[offset : offset + READ_SIZE]) == READ_SIZE
                mapping.flush()
        stop_event.set()
        if not IS_CONTROL:
            other_process.join()
        wrong_page_count = count_wrong_pages(cluster.read_file("/" + name), expected)
        print(
            f"{name}: expected 0 wrong pages of {SIZE // PAGE_SIZE}, got {wrong_page_count}; no call failed"
        )
        wrong_page_total += wrong_page_count
exit_with_verdict(wrong_page_total != 0)

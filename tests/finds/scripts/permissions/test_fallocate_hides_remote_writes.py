"""A fallocate on one mount makes its kernel miss a size change, so sendfile reports a false end of file.

A process on the first mount calls posix_fallocate on bytes that already exist, while the second mount extends
the file. With --control, it calls fstatvfs instead.
"""
import os
import sys
import threading
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

ROUND_COUNT, RECORD = 20, b"x" * 1000


def main():
    with SharedCluster() as cluster:
        first_path, second_path = cluster.mount("first") / "data", cluster.mount("second") / "data"
        first_path.write_bytes(RECORD)
        local_descriptor, remote_descriptor = os.open(first_path, os.O_RDWR), os.open(
            second_path, os.O_WRONLY
        )
        sink = os.open(os.devnull, os.O_WRONLY)
        short_lengths = []
        for index in range(1, ROUND_COUNT + 1):
            os.sendfile(sink, local_descriptor, 0, 1 << 20)
            is_written = threading.Event()

            def allocate_until_written():
                while not is_written.is_set():
                    (
                        os.fstatvfs(local_descriptor)
                        if IS_CONTROL
                        else os.posix_fallocate(local_descriptor, 0, 100)
                    )

            thread = threading.Thread(target=allocate_until_written)
            thread.start()
            os.pwrite(remote_descriptor, RECORD, index * len(RECORD))
            is_written.set()
            thread.join()
            time.sleep(0.2)
            length = os.sendfile(sink, local_descriptor, 0, 1 << 20)
            if length != (index + 1) * len(RECORD):
                short_lengths.append((length, (index + 1) * len(RECORD)))
        os.close(local_descriptor)
        os.close(remote_descriptor)
        print("expected: 0.2 s after each acknowledged write, sendfile copies the whole file")
        print(
            f"got:      {len(short_lengths)} of {ROUND_COUNT} were short; (length, size) ="
            f" {short_lengths[:5]}"
        )
        return report_verdict(bool(short_lengths))


sys.exit(main())

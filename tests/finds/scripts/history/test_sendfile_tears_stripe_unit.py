"""One sendfile or splice of an aligned 64 KiB unit returns parts of two writes of that whole unit.

No fault is injected. With --control the reader uses pread.
"""
import os
import sys
import threading
import time

import history_worker
from harness import library_client
from history_worker import UNIT, decode_value, encode_value
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=2, client_count=2) as cluster:
        writer = os.open(cluster.start_mount("c0") / "file", os.O_WRONLY | os.O_CREAT)
        os.pwrite(writer, encode_value(1, 2 * UNIT), 0)
        history_worker.MOUNT_POINT = str(cluster.start_mount("c1"))
        deadline = time.monotonic() + 25

        results = []

        def write_units():
            value = 1
            while time.monotonic() < deadline:
                value += 1
                os.pwrite(writer, encode_value(value, UNIT), 0)
                time.sleep(0.002)

        def read_units(is_mapped):
            while time.monotonic() < deadline:
                reader = history_worker.MountFile("/file", library_client.READ)
                reader.map_file(2 * UNIT)
                read_function = reader.read_at if "--control" in sys.argv else reader.read_with_sendfile
                for _ in range(30):
                    if is_mapped:
                        reader.read_mapping(0, UNIT)
                    else:
                        results.append(decode_value(read_function(0, UNIT), UNIT))
                    time.sleep(0.001)
                reader.close()

        threads = [threading.Thread(target=write_units)]
        threads += [
            threading.Thread(target=read_units, args=[is_mapped]) for is_mapped in (True, False, False)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        os.close(writer)
    torn_results = [result for result in results if str(result).startswith("torn")]
    short_count = sum(str(result).startswith("short") for result in results)
    print(
        f"expected no torn unit in {len(results)} reads; got {len(torn_results)}, such as {torn_results[:3]};"
        f" {short_count} reads were short"
    )
    return 1 if torn_results else 0


if __name__ == "__main__":
    sys.exit(main())

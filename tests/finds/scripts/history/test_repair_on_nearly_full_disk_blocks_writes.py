"""The repair of damaged blocks on one nearly full disk blocks overwrites and fsck indefinitely.

The other copy is intact. --control omits the damage. --reads repairs through client reads, without fsck.
--restart also restarts the damaged server.
"""
import argparse
import contextlib
import os
import random
import sys
import threading
import time

import library_client as binding
from namespace_cluster import enter_private_namespaces, wait_until
from tmpfs_cluster import TmpfsCluster

UNIT, FILE_COUNT, MAX_WAIT_S = 65536, 12, 45


def main():
    enter_private_namespaces()
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--control", "--reads", "--restart"):
        parser.add_argument(name, action="store_true")
    parser.add_argument("--data-mib", type=int, default=152)
    parser.add_argument("--damage-count", type=int, default=3000)
    arguments = parser.parse_args()
    unit_count, start_times, stop_event = arguments.data_mib * 16 // FILE_COUNT, {}, threading.Event()

    def overwrite_units(file):
        while not stop_event.is_set():
            start_times[file] = time.monotonic()
            with contextlib.suppress(binding.LibraryError):
                file.write_at(random.randrange(unit_count) * UNIT, bytes(UNIT))

    def read_file(file):
        with contextlib.suppress(binding.LibraryError):
            file.read_at(0, unit_count * UNIT)

    def get_longest_wait():
        return time.monotonic() - min(start_times.values())

    def start_thread(function, *values):
        threading.Thread(target=function, args=values, daemon=True).start()

    with TmpfsCluster(3, 0, "128MiB") as cluster:
        client, fsck_results = binding.Client(cluster.config_path), []
        files = [client.open_file(f"/file{index}", binding.READ | binding.WRITE | binding.CREATE)
                 for index in range(FILE_COUNT)]
        for file in files:
            file.write_at(0, bytes(unit_count * UNIT))
        for file in files:
            start_thread(overwrite_units, file)
        time.sleep(8)
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            fsck_results.clear()
            with open(cluster.directory / "s1.disk", "r+b") as disk:
                for _ in range(0 if arguments.control else arguments.damage_count):
                    os.pwrite(disk.fileno(), b"damage", random.randrange(4 << 20, 126 << 20))
            if arguments.restart:
                cluster.kill_processes("s1")
                cluster.start_daemon("s1")
                time.sleep(4)
            if arguments.reads:
                for file in files:
                    start_thread(read_file, file)
            else:
                start_thread(lambda: fsck_results.append(cluster.run_command("fsck", timeout_s=100)))
            wait_until(lambda: get_longest_wait() > 8 or fsck_results, 25)
            if not fsck_results or fsck_results[0][0] != 0:  # New damage follows only a complete repair.
                break
        wait_until(lambda: not 8 < get_longest_wait() < MAX_WAIT_S, MAX_WAIT_S)
        wait_s = get_longest_wait()
        print("expected: the damage is repaired from the other copy, and overwrites continue")
        print(f"got: the oldest pending write has waited {wait_s:.0f} s; fsck: {fsck_results}; "
              f"status: {[text[-30:] for text in cluster.get_status()['problems']]}")
        stop_event.set()
    os._exit(int(wait_s >= MAX_WAIT_S))


if __name__ == "__main__":
    sys.exit(main())

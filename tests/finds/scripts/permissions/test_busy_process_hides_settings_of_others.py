"""One process with a busy memory map makes the mount ignore FAIRFS_JOB and FAIRFS_WRITE_BEHIND of every other
process.

Bob's program populates and frees a large anonymous mapping in one thread, maps small ones in another, and
opens a file on the mount in a third. Alice sets FAIRFS_WRITE_BEHIND=0 on a mount with write-behind, and
FAIRFS_JOB to her job. With --control, bob's program opens a local file.
"""
import subprocess
import sys
import time

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, report_result

DURATION_S = 20
BOB_PROGRAM = """
import ctypes, mmap, os, sys, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.prctl(41, 1, 0, 0, 0)  # PR_SET_THP_DISABLE, so that the duration does not depend on the host's setting.
def map_repeatedly(size):
    while True:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
        address = libc.mmap(None, ctypes.c_size_t(size), 3, flags, -1, 0)
        libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size))
        time.sleep(0.01)
for size in (4 << 30, 1 << 20):
    threading.Thread(target=map_repeatedly, args=(size,), daemon=True).start()
while True:
    os.close(os.open(sys.argv[1], os.O_RDONLY))
    time.sleep(0.05)
"""
ALICE_PROGRAM = """
import os, sys, time
path, end_time = sys.argv[1], time.monotonic() + float(sys.argv[2])
open_count = buffered_count = longest_open_s = 0
while time.monotonic() < end_time:
    start_time = time.monotonic()
    descriptor = os.open(f"{path}{open_count}", os.O_CREAT | os.O_WRONLY)
    longest_open_s = max(longest_open_s, time.monotonic() - start_time)
    open_count += 1
    # A write past the quota fails at once unless it is buffered.
    try:
        os.pwrite(descriptor, b"data", 1 << 30)
        buffered_count += 1
    except OSError:
        pass
    try:
        os.close(descriptor)
    except OSError:
        pass
    time.sleep(0.1)
print(open_count, buffered_count, f"{longest_open_s:.3f}")
"""


def main():
    with Site() as site:
        mount_point = site.mount("mount", "-o", "write_behind=16MiB")
        site.run("job", "set", "ocean", "--owner", ALICE_UID)
        site.run("quota", "set", ALICE_UID, "--bytes", "100MiB")
        input_path = (site.local_directory if IS_CONTROL else mount_point) / "input"
        input_path.touch()
        bob_process = subprocess.Popen(
            [sys.executable, "-c", BOB_PROGRAM, input_path], user=BOB_UID, group=BOB_UID, cwd="/"
        )
        try:
            time.sleep(1)
            output = subprocess.run(
                [sys.executable, "-c", ALICE_PROGRAM, mount_point / "output", str(DURATION_S)],
                user=ALICE_UID,
                group=ALICE_UID,
                cwd="/",
                capture_output=True,
                text=True,
                check=True,
                env={"FAIRFS_JOB": "ocean", "FAIRFS_WRITE_BEHIND": "0"},
                timeout=DURATION_S + 60,
            )
        finally:
            bob_process.kill()
            bob_process.wait()
        open_count, buffered_count, longest_open_s = output.stdout.split()
        print("expected: with FAIRFS_WRITE_BEHIND=0, no write that the quota refuses returns success")
        print(
            f"got:      {buffered_count} of {open_count} returned success; the longest open took"
            f" {longest_open_s} s"
        )
        return report_result(int(buffered_count) != 0)


sys.exit(main())

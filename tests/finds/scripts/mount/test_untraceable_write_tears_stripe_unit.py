"""Plain write() calls of a process that the mount may not trace are not atomic in a stripe unit.

The mounts run without CAP_SYS_PTRACE, and the writer is not dumpable. Case 1: a reader follows the writer.
Case 2: the writer's mount is killed. Case 3: another node has written inside the range before the call.
With --control, the mounts keep the capability.
"""
import collections
import ctypes
import errno
import itertools
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict

PR_SET_DUMPABLE, PR_CAPBSET_DROP, CAP_SYS_PTRACE = 4, 24, 19
LIBC = ctypes.CDLL(None)


def start_writer(path, unit_count):
    if (pid := os.fork()) == 0:
        try:
            descriptor, data = os.open(path, os.O_WRONLY), b"a" * MIB
            for _ in range(unit_count):
                os.write(descriptor, data)
        finally:
            os._exit(0)
    return pid


def list_runs(data):
    return [(chr(byte), len(list(run))) for byte, run in itertools.groupby(data)]


with LocalCluster() as cluster:
    cluster.run("layout", "set", "/", "--stripe-unit", MIB)
    if not IS_CONTROL:
        LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)
    LIBC.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    mount_a, mount_b = (cluster.start_mount(name) for name in "ab")
    (mount_a / "followed").touch()
    pid, lengths = start_writer(mount_a / "followed", 50), collections.Counter()
    with open(mount_b / "followed", "rb", 0) as reader:
        offset, end_time = 0, time.monotonic() + 20
        while offset < 50 * MIB and time.monotonic() < end_time:
            count = os.pread(reader.fileno(), MIB, offset).count(b"a")
            lengths[count] += 1
            offset += MIB * (count == MIB)
    os.waitpid(pid, 0)
    print(f"1: expected 0 or {MIB} written bytes in each read, got {dict(lengths)}")
    is_bug_shown = bool(set(lengths) - {0, MIB})

    for index in range(8):
        mount = cluster.start_mount(f"killed{index}")
        (mount / f"f{index}").touch()
        pid = start_writer(mount / f"f{index}", 60)
        time.sleep(0.15)
        cluster.mount_processes[mount].kill()
        os.waitpid(pid, 0)
    time.sleep(25)  # The sessions expire.
    for index in range(8):
        data = cluster.read_file(f"/f{index}")
        last_unit = data[(len(data) - 1) // MIB * MIB:]
        is_bug_shown |= last_unit not in (b"", b"a" * MIB)
        print(f"2: expected a complete last unit, got {list_runs(last_unit)}")

    with open(mount_a / "f", "wb", 0) as first, open(mount_b / "f", "r+b", 0) as second:
        os.pwrite(second.fileno(), b"b" * 4 * KIB, 128 * KIB)
        try:
            result = first.write(b"a" * 256 * KIB)
        except OSError as error:
            result = errno.errorcode[error.errno]
    is_bug_shown |= result == "EIO"
    print(f"3: expected success or EAGAIN, got {result} and {list_runs(cluster.read_file('/f'))}")
exit_with_verdict(is_bug_shown)

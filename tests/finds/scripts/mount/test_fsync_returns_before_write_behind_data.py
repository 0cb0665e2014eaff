"""With write-behind, a successful `fsync` must mean that the data is on two servers.

All storage servers are paused, so no write can be acknowledged and every fsync of the written file must wait.
Case "after_child": the writer forks a child that exits at once, and then calls fsync on its own descriptor.
Case "other_descriptor": fsync is called on a second descriptor of the same file on the same mount.
The mount's process is then killed, the servers continue, and the files are read with `fairfs get`.
With --control there is no child, and each fsync is called on the descriptor that wrote the data.
"""
import contextlib
import os
import threading
import time

from mount_cluster import IS_CONTROL, MIB, Cluster, exit_with_verdict, pause_processes

DATA = os.urandom(MIB)
BLOCK_COUNT = 48
acknowledged_cases = set()


def write_blocks(descriptor):
    for _ in range(BLOCK_COUNT):
        assert os.write(descriptor, DATA) == MIB


def start_fsync(case, descriptor):
    def call_fsync():
        with contextlib.suppress(OSError):
            os.fsync(descriptor)
            acknowledged_cases.add(case)

    threading.Thread(target=call_fsync, daemon=True).start()
    time.sleep(0.2)


with Cluster() as cluster:
    mount_point = cluster.start_mount("a", "-o", "write_behind=64MiB")
    descriptors = {
        case: os.open(mount_point / case, os.O_WRONLY | os.O_CREAT)
        for case in ("after_child", "other_descriptor")
    }
    second_descriptor = os.open(mount_point / "other_descriptor", os.O_WRONLY)
    with pause_processes(cluster.list_daemon_pids("storage")):
        write_blocks(descriptors["after_child"])
        if not IS_CONTROL:
            child_pid = os.fork()
            if child_pid == 0:
                os._exit(0)
            time.sleep(1.5)
        start_fsync("after_child", descriptors["after_child"])
        write_blocks(descriptors["other_descriptor"])
        start_fsync("other_descriptor", descriptors["other_descriptor"] if IS_CONTROL else second_descriptor)
        cluster.mount_processes[mount_point].kill()
        cluster.mount_processes[mount_point].wait()
        time.sleep(0.5)
    for descriptor in (*descriptors.values(), second_descriptor):
        with contextlib.suppress(OSError):
            os.close(descriptor)
    time.sleep(22)  # The killed mount's session expires.
    is_lost = False
    for case in descriptors:
        stored = cluster.read_file("/" + case)
        stored_count = sum(stored[offset : offset + MIB] == DATA for offset in range(0, len(stored), MIB))
        print(
            f"{case}: expected no successful fsync, or {BLOCK_COUNT} MiB stored; "
            f"got fsync success={case in acknowledged_cases}, {stored_count} MiB stored"
        )
        is_lost |= case in acknowledged_cases and stored_count != BLOCK_COUNT
exit_with_verdict(is_lost)

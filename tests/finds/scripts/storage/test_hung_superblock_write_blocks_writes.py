"""A disk that hangs must go offline after 30 s, also if the first operation that hangs is a superblock write.

The whole disk hangs, from the superblock write of its idle checkpoint on. In the control it hangs 3 s later,
when idle.
"""
import sys
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, fairfs, log_event, make_data, wait_until

SUPERBLOCK_END = 8192
WRITE_TIMEOUT_S = 100

with Cluster(3) as cluster:
    disk = cluster.add_fault_disk(0)
    cluster.start_all()
    data = make_data(1, 48 * MIB)
    file = cluster.connect(timeout_s=WRITE_TIMEOUT_S).open(
        "/file", "w", layout=fairfs.Layout(stripe_unit=MIB)
    )
    file.write_at(0, data)
    if IS_CONTROL:
        time.sleep(3)
    else:
        disk.set_fault("write_hang", 0, SUPERBLOCK_END)
        if not wait_until(disk.get_blocked_count, 10, 0.01):
            raise RuntimeError("disk 0 wrote no superblock within 10 s")
    disk.set_fault("write_hang")
    disk.set_fault("read_hang")
    start_time, failure = time.monotonic(), None
    try:
        file.write_at(0, data[: 16 * MIB])
    except OSError as error:
        failure = error
    status = cluster.get_status()
    log_event("expected: the disk goes offline after 30 s, and the write completes on the other two servers")
    log_event(f"got: after {time.monotonic() - start_time:.1f} s, {failure or 'success'}")
    log_event(f"status: {status['health']}, problems {status['problems']}, warnings {status['warnings']}")
    disk.clear_faults()
    file.close()
sys.exit(1 if failure else 0)

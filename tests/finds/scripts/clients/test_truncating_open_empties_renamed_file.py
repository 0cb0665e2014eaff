"""A truncating open that waits for write-behind data empties a file that is renamed meanwhile (LOSS742).

A client has buffered writes to /log and opens /log with "w". Meanwhile another client renames /log to /log.1
and reads its synced data. No order of the calls lets that read return the data and leaves /log.1 empty.
--control renames before the open.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data

DATA = make_data(0, MIB)

with LocalCluster(server_count=3, disk_size="256MiB") as cluster, ThreadPoolExecutor() as executor:
    cluster.run("job", "set", "model", "--limit", "4MiB/s")
    writer, rotator = cluster.connect_client(job="model", timeout_s=60), cluster.connect_client(timeout_s=60)
    old_log = writer.open("/log", "w", write_behind_bytes=64 * MIB)
    old_log.write_at(0, DATA)
    old_log.sync()
    old_log.write_at(MIB, DATA * 40)
    if IS_CONTROL:
        rotator.rename("/log", "/log.1")
    opening = executor.submit(writer.open, "/log", "w")
    if not IS_CONTROL:
        time.sleep(1)
        rotator.rename("/log", "/log.1")
    log_event(f"the rename has returned; the open has returned: {opening.done()}")
    with rotator.open("/log.1") as file:
        was_intact = file.read_at(0, MIB) == DATA
    log_event(f"/log.1 has its data: {was_intact}; the open has returned: {opening.done()}")
    with opening.result() as new_log:
        log_event("the open has returned")
        new_log.write_at(0, b"new")
    old_log.close()
    sizes = {name: attributes.size for name, attributes in rotator.list_directory("/").items()}
    expected = {"log": 3, "log.1": 41 * MIB}
    exit_with_comparison(expected, sizes, was_intact and sizes != expected)

"""Bad sectors on the secondary and a restart of the primary must not destroy the primary's intact copy.

An index page and its parity are unreadable on server 1. A client appends, and server 0 is killed
CRASH_DELAY_S later and started again. The control leaves out the crash.
"""
import os
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from index_damage import restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, find_all_offsets, log_event, make_data

FILE_SIZE, CRASH_DELAY_S = 128 * KIB, float(os.environ.get("CRASH_DELAY_S", 5))
PAGE_PREFIX = struct.pack("<5Q", 0, 1 << 60, 1, 0, FILE_SIZE)

with Cluster(2) as cluster, ThreadPoolExecutor(1) as pool:
    disk = cluster.add_fault_disk(1)
    cluster.start_all()
    client = cluster.connect(timeout_s=40)
    data = make_data(1, FILE_SIZE)
    with client.open("/file", "w") as file:
        file.write_at(0, data)
    restart_in_turn(cluster, [1, 1])  # Server 1 ends as the secondary, with its page uncached.
    offsets = find_all_offsets(cluster.get_disk_path(1), PAGE_PREFIX)
    disk.set_fault("read_error", offsets[0], offsets[-1] + 1)
    log_event(f"addresses {offsets[0]} to {offsets[-1]} of server 1 are unreadable")
    file = client.open("/file", "r+")
    append = pool.submit(file.write_at, FILE_SIZE, b"appended")
    time.sleep(CRASH_DELAY_S)
    if not IS_CONTROL:
        log_event(f"killing server 0; the append has {'' if append.done() else 'not '}returned")
        cluster.kill_daemons(("storage", 0))
        time.sleep(3)
        cluster.start_daemons(("storage", 0))
    log_event(f"error of the append: {append.exception()}")
    time.sleep(10)
    log_event(f"expected: the first {FILE_SIZE} bytes are readable, because server 0 was never damaged")
    try:
        problem = None if file.read_at(0, FILE_SIZE) == data else "wrong data"
    except OSError as error:
        problem = str(error)
    log_event(f"got: {problem}")
    log_event(f"fsck: {cluster.run_command('fsck')}")
    log_event(f"after fsck: {check_file(client, '/file', data + b'appended')}")
    file.close()
sys.exit(1 if problem else 0)

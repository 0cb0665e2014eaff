"""One damaged 4 KiB block of an index page must be restored from its parity, also on the only copy.

One of two servers is dead. The block lies in the survivor's latest checkpoint. The control damages 64 bytes
of the page instead of its whole block.
"""
import struct
import sys
import time

from storage_cluster import IS_CONTROL, KIB, MIB, Cluster, check_file, find_all_offsets, log_event, make_data
from storage_cluster import overwrite_range

with Cluster(2) as cluster:
    cluster.start_all()
    client = cluster.connect(timeout_s=20)
    expected = make_data(1, 64 * KIB)
    for path, data in (("/large", make_data(2, 24 * MIB)), ("/file", expected)):
        with client.open(path, "w") as file:
            file.write_at(0, data)
    time.sleep(2)  # The idle disk writes a checkpoint.
    cluster.kill_daemons(("storage", 1))
    time.sleep(3)
    cluster.kill_daemons(("storage", 0))
    page = find_all_offsets(cluster.get_disk_path(0), struct.pack("<5Q", 0, 1 << 60, 1, 0, len(expected)))[0]
    address, length = (page, 64) if IS_CONTROL else (page // 4096 * 4096, 4096)
    overwrite_range(cluster.get_disk_path(0), address, b"\x55" * length)
    cluster.start_daemons(("storage", 0))
    time.sleep(3)
    problem = check_file(client, "/file", expected)
    log_event(f"damaged {length} bytes at address {address}; expected: /file is readable")
    log_event(f"got: {problem or 'the same'}")
    log_event(f"status: {cluster.get_status()['problems'][1:]}")
    if problem:
        log_event(
            f"accept-loss: {cluster.run_command('disk', 'accept-loss')}; then"
            f" {check_file(client, '/file', expected) or 'intact'}"
        )
sys.exit(1 if problem else 0)

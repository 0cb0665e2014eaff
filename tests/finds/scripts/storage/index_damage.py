"""Damages index pages beyond their parity."""
import signal
import struct
import time

from harness.disks import find_all_offsets, overwrite_range


def list_holders(cluster, data):
    """Return the servers whose disks contain the start of `data`."""
    servers = range(cluster.server_count)
    return [server for server in servers if find_all_offsets(cluster.get_disk_path(server), bytes(data[:64]))]


def restart_in_turn(cluster, servers):
    for server in servers:
        cluster.restart(f"storage-{server}", signal.SIGKILL)
        time.sleep(1)
        cluster.wait_until_settled()


def damage_index_pages(cluster, server, file_size):
    """Zero 64 bytes of the page and of the parity of each file that is one write of `file_size` bytes."""
    prefix = struct.pack(
        "<5Q", 0, 1 << 60, 1, 0, file_size
    )  # A RangeHeader and the start of an ExtentHeader.
    offsets = find_all_offsets(cluster.get_disk_path(server), prefix)
    assert offsets, f"server {server} has no index page of a file of {file_size} bytes"
    for offset in offsets:
        overwrite_range(cluster.get_disk_path(server), offset, bytes(64))
    return offsets

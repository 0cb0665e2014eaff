"""Servers with one hard disk each, of which that of server 0 is small and can be filled."""
import time

from harness import library_client
from harness.configured_cluster import ConfiguredCluster
from harness.library_client import CREATE, WRITE
from harness.script import MIB, log_event, make_data

MODEL = "{ bandwidth_mib_s = 400, seek_ms = 4, flush_ms = 4 }"
TIMEOUT_MS = 100_000
DATA = make_data(1, MIB)


def start_servers(cluster: ConfiguredCluster) -> library_client.Client:
    for size_mib in [128] + [512] * 5:
        cluster.add_server([size_mib], model=MODEL)
    cluster.bootstrap()
    return library_client.Client(cluster.config_path)


def fill_small_disk(cluster: ConfiguredCluster, client: library_client.Client) -> None:
    """Write a file whose layout names servers 0 and 1 until the disk of server 0 is full."""
    cluster.run("mkdir", "/filler")
    cluster.run("layout", "set", "/filler", "--servers", "0,1")
    filler = client.open_file("/filler/file", WRITE | CREATE)
    try:
        for index in range(128):
            filler.write_at(index * MIB, DATA, TIMEOUT_MS)
        raise AssertionError("128 MiB fit on the disk of server 0")
    except library_client.LibraryError as error:
        log_event(f"the filler ends: {error}")
    filler.close()
    log_event("\n" + cluster.run("df").stdout)


def try_write(file: library_client.File, offset: int, data: bytes) -> str | None:
    """Return the message of a permanent error, or None."""
    start_time = time.monotonic()
    try:
        file.write_at(offset, data, TIMEOUT_MS)
    except library_client.LibraryError as error:
        log_event(f"offset {offset}, after {time.monotonic() - start_time:.1f} s: {error}")
        return str(error) if error.error_class == "permanent" else None
    return None

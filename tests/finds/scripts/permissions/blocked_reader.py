"""Shared code of the scripts in which a rename or chmod blocks the readers of a migrated file."""
import time

from harness.script import log_event
from harness.users import BOB_UID, call_as

READ_TIMEOUT_S = 40


def write_pieces(path, offsets, data: bytes) -> None:
    with open(path, "r+b", buffering=0) as file:
        for offset in offsets:
            file.seek(offset)
            file.write(data)


def read_as_bob(cluster, path: str, length: int = 4096, timeout_s: int = READ_TIMEOUT_S) -> bytes | str:
    """Return the first `length` bytes of `path` as the library reads them, or the error."""

    def read_file() -> bytes | str:
        try:
            with cluster.connect_client(timeout_s=timeout_s) as client, client.open(path) as file:
                return file.read_at(0, length)
        except OSError as error:
            return str(error)

    start_time = time.monotonic()
    result = call_as(BOB_UID, read_file, timeout_s=timeout_s + 60)
    outcome = f"{len(result)} bytes" if isinstance(result, bytes) else result
    log_event(f"bob's read of {path} took {time.monotonic() - start_time:.1f} s: {outcome}")
    return result

"""A library client in a process of an ordinary user, and the set-up of a changed migrated file."""
import multiprocessing
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from harness.script import MIB, make_data


def serve_calls(uid: int, config_path: Path, connection: Connection, options: dict[str, Any]) -> None:
    os.setgroups([])
    os.setresgid(uid, uid, uid)
    os.setresuid(uid, uid, uid)
    import fairfs

    client, files = fairfs.Client(config_path, **options), {}

    def time_read(path: str, offset: int, length: int) -> tuple[bytes | str, float]:
        start_time = time.monotonic()
        try:
            result = files[path].read_at(offset, length)
        except OSError as error:
            result = str(error)
        return result, time.monotonic() - start_time

    def time_reads(path: str, ranges: list[tuple[int, int]]) -> list[tuple[bytes | str, float]]:
        with ThreadPoolExecutor(len(ranges)) as executor:
            return list(executor.map(lambda entry: time_read(path, *entry), ranges))

    def open_file(path: str, mode: str = "r") -> None:
        files[path] = client.open(path, mode)

    functions: dict[str, Callable[..., Any]] = {
        "open": open_file,
        "time_read": time_read,
        "time_reads": time_reads,
    }
    while True:
        name, *arguments = connection.recv()
        try:
            if name in functions:
                connection.send(functions[name](*arguments))
            else:
                result = getattr(files[arguments[0]], name)(*arguments[1:])
                connection.send(result)
        except OSError as error:
            connection.send(error)


class UserClient:
    def __init__(self, cluster: Any, uid: int, **options: Any) -> None:
        self.connection, other = multiprocessing.Pipe()
        self.process = multiprocessing.Process(
            target=serve_calls, args=(uid, cluster.config_path, other, options), daemon=True
        )
        self.process.start()
        cluster.cleanup.callback(self.process.kill)

    def call(self, *request: Any) -> Any:
        self.connection.send(request)
        assert self.connection.poll(100), f"no reply to {request[:2]} within 100 s"
        result = self.connection.recv()
        if isinstance(result, OSError):
            raise result
        return result


def create_file(cluster: Any, path: str, size: int, is_changed: bool) -> bytes:
    """Create a migrated file of root. With `is_changed`, overwrite one byte at 1 MiB afterwards."""
    data = bytearray(make_data(path, size))
    source = cluster.local_directory / "source"
    source.write_bytes(data)
    source.chmod(0o644)
    cluster.run("put", source, path)
    cluster.run("migrate", path)
    time.sleep(3)
    if is_changed:
        with cluster.connect_client() as client, client.open(path, "r+") as file:
            file.write_at(MIB, b"x")
        data[MIB] = ord("x")
    return bytes(data)

"""Stores files of random bytes, and compares stored files with their expected contents."""
import os
import shutil
from typing import Any

from harness.cluster import Cluster


def put_files(cluster: Cluster, prefix: str, file_count: int, size: int) -> dict[str, bytes]:
    """Store files of `size` random bytes in the directory `prefix`, and return their contents by path."""
    contents = {f"/{prefix}/{index}": os.urandom(size) for index in range(file_count)}
    (cluster.directory / prefix).mkdir()
    for path, data in contents.items():
        (cluster.directory / path[1:]).write_bytes(data)
    cluster.run("put", "-r", cluster.directory / prefix, "/")
    shutil.rmtree(cluster.directory / prefix)
    return contents


def _describe_difference(actual: bytes, expected: bytes) -> str:
    blocks = [
        actual[offset : offset + 4096]
        for offset in range(0, len(expected), 4096)
        if actual[offset : offset + 4096] != expected[offset : offset + 4096]
    ]
    return (
        f"size {len(actual)} of {len(expected)}, {len(blocks)} wrong 4 KiB blocks, "
        f"of which {sum(not any(block) for block in blocks)} are zeros, and no error"
    )


def compare_files(cluster: Cluster, contents: dict[str, bytes]) -> list[str]:
    """Return a description of each file that `fairfs get` does not return as in `contents`."""
    differences = []
    local_path = cluster.directory / "downloaded"
    for path, expected in contents.items():
        result = cluster.run("get", path, local_path, check=False)
        if result.returncode != 0:
            differences.append(f"{path}: {result.stderr.strip()}")
        elif (actual := local_path.read_bytes()) != expected:
            differences.append(f"{path}: {_describe_difference(actual, expected)}")
    return differences


def check_file(client: Any, path: str, expected: bytes) -> str | None:
    """Return None if `client` reads `expected` from `path`, or else a description of the difference."""
    try:
        with client.open(path) as file:
            actual = file.read_at(0, len(expected) + 1)
    except OSError as error:
        return str(error)
    return None if actual == expected else _describe_difference(actual, expected)

"""`put` and `get` under resource limits, and with closed standard streams."""
import subprocess

import pytest
from conftest import BINARY

MIB = 1 << 20


def run_with_address_limit(cluster, limit_mib, *arguments):
    limits = ["--core=0", f"--as={limit_mib * MIB}", f"--stack={8 * MIB}"]
    return subprocess.call(["prlimit", *limits, BINARY, *arguments], env=cluster.environment, timeout=120)


def test_copy_of_many_files_fits_an_address_limit(cluster, tmp_path):
    (source := tmp_path / "source").mkdir()
    for index in range(600):
        (source / str(index)).write_text("data")
    assert run_with_address_limit(cluster, 2000, "put", "-r", source, "/many") == 0
    assert run_with_address_limit(cluster, 2000, "get", "-r", "/many", tmp_path / "copy") == 0
    assert [path.read_text() for path in (tmp_path / "copy").iterdir()] == ["data"] * 600


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="HANG84: a failed allocation aborts")
def test_copy_without_memory_exits_with_an_error(cluster, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x" * 64 * MIB)
    cluster.run("put", source, "/large")
    assert run_with_address_limit(cluster, 300, "get", "/large", tmp_path / "copy") in (0, 1)


@pytest.mark.parametrize("arguments", ["put /dev/stdin /closed <&-", "get /closed - >&-"])
def test_closed_standard_stream_is_an_error(cluster, arguments):
    cluster.run("put", "/dev/stdin", "/closed", input="data")
    command = ["sh", "-c", f'exec "$0" {arguments}', BINARY]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "Bad file descriptor" in result.stderr
    assert cluster.run("get", "/closed", "-").stdout == "data"

"""`put` and `get` under resource limits, and with closed standard streams."""
import signal
import subprocess
import sys

import pytest
from conftest import BINARY, REPOSITORY, KnownBugError, check_result

MIB = 1 << 20


def run_with_address_limit(cluster, limit_mib, *arguments, resource="as"):
    limits = ["--core=0", f"--{resource}={limit_mib * MIB}", f"--stack={8 * MIB}"]
    return subprocess.call(["prlimit", *limits, BINARY, *arguments], env=cluster.environment, timeout=120)


def test_copy_of_many_files_fits_an_address_limit(cluster, tmp_path):
    (source := tmp_path / "source").mkdir()
    for index in range(600):
        (source / str(index)).write_text("data")
    assert run_with_address_limit(cluster, 2000, "put", "-r", source, "/many") == 0
    assert run_with_address_limit(cluster, 2000, "get", "-r", "/many", tmp_path / "copy") == 0
    assert [path.read_text() for path in (tmp_path / "copy").iterdir()] == ["data"] * 600


def test_copy_of_many_files_fits_a_data_limit(cluster, tmp_path):
    (source := tmp_path / "source").mkdir()
    data = b"x" * MIB
    for index in range(100):
        (source / str(index)).write_bytes(data)
    assert run_with_address_limit(cluster, 600, "put", "-r", source, "/tree", resource="data") == 0
    assert run_with_address_limit(cluster, 600, "get", "-r", "/tree", tmp_path / "copy", resource="data") == 0
    assert [path.read_bytes() == data for path in (tmp_path / "copy").iterdir()] == [True] * 100


@pytest.mark.parametrize("resource, limit_mib", [("as", 160), ("data", 100)])
def test_small_copy_needs_no_large_reserve(cluster, tmp_path, resource, limit_mib):
    (source := tmp_path / "source").write_text("x")
    copy = tmp_path / "copy"
    for arguments in (["put", source, "/small"], ["get", "/small", copy], ["get", "/small", "-"]):
        assert run_with_address_limit(cluster, limit_mib, *arguments, resource=resource) == 0
    assert copy.read_text() == "x"


def test_copy_without_memory_exits_with_an_error(cluster, tmp_path, capfd):
    (source := tmp_path / "source").write_bytes(data := b"x" * 64 * MIB)
    (output_directory := tmp_path / "output").mkdir()
    cluster.run("mkdir", "/limited")
    cluster.run("put", source, "/limited/large")
    exit_statuses = set()
    for limit_mib in (180, 220, 260, 300, 1000):
        for arguments in (["get", "/limited/large", output_directory], ["put", source, "/limited/large"]):
            exit_status = run_with_address_limit(cluster, limit_mib, *arguments)
            error_text = capfd.readouterr().err
            assert exit_status == 0 or (exit_status == 1 and error_text.startswith("fairfs: "))
            exit_statuses.add(exit_status)
    assert exit_statuses == {0, 1}
    assert {path.name: path.read_bytes() == data for path in output_directory.iterdir()} == {"large": True}
    assert cluster.run("ls", "/limited").stdout.split() == ["large"]


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="HANG84: a failed allocation aborts")
def test_library_without_memory_raises_an_error(cluster):
    program = """
import os, resource, sys
from harness.build import import_fairfs
file = import_fairfs().Client(sys.argv[1]).open("/buffered", "w", write_behind_bytes=1 << 30)
data = bytes(256 << 20)
limit = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
try:
    file.write_at(0, data)
except (MemoryError, OSError):
    pass
os._exit(0)
"""
    command = [sys.executable, "-c", program, cluster.config_path]
    exit_status = subprocess.call(command, cwd=REPOSITORY / "tests", env=cluster.environment, timeout=120)
    check_result(exit_status, 0, is_known_bug=exit_status == -signal.SIGABRT)


@pytest.mark.parametrize("arguments", ["put /dev/stdin /closed <&-", "get /closed - >&-"])
def test_closed_standard_stream_is_an_error(cluster, arguments):
    cluster.run("put", "/dev/stdin", "/closed", input="data")
    command = ["sh", "-c", f'exec "$0" {arguments}', BINARY]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "Bad file descriptor" in result.stderr
    assert cluster.run("get", "/closed", "-").stdout == "data"

"""The Debian packages and the wheel, extracted outside the checkout."""
import os
import shutil
import subprocess

import pytest

from conftest import REPOSITORY
from mount_support import run_shell

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(reader LANGUAGES CXX)
find_package(fairfs REQUIRED)
add_executable(reader reader.cc)
target_link_libraries(reader fairfs::fairfs)
"""
READER_SOURCE = """
#include <fairfs/client.h>
#include <iostream>

int main() {
  const auto client = fairfs::Client::Connect({}).value();
  std::string text(100, ' ');
  text.resize(client->Open("/from-cli", {}).value()->Read(0, text).value());
  std::cout << text;
}
"""


@pytest.fixture(scope="module")
def root(package_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("root")
    for archive in package_directory.glob("*.deb"):
        subprocess.run(["dpkg-deb", "--extract", archive, directory], check=True)
    return directory


@pytest.fixture
def run_installed(root, cluster, tmp_path):
    """Return a function that runs a script which finds only the extracted files, and returns its output."""
    environment = {
        "PATH": f"{root}/usr/bin:/usr/bin",
        "LD_LIBRARY_PATH": f"{root}/usr/lib",
        "PKG_CONFIG_PATH": f"{root}/usr/lib/pkgconfig",
        "CMAKE_PREFIX_PATH": f"{root}/usr",
        "FAIRFS_CONFIG": str(cluster.config_path),
    }
    return lambda script: run_shell(script, tmp_path, env=environment)


def test_only_the_server_package_needs_etcd(package_directory):
    dependencies = {
        archive.name.split("_")[0]: subprocess.check_output(["dpkg-deb", "--field", archive, "Depends"])
        for archive in package_directory.glob("*.deb")
    }
    assert {name: b"etcd" in text for name, text in dependencies.items()} == {
        "fairfs-client": False,
        "fairfs-server": True,
    }


def test_c_program_builds_with_pkg_config(run_installed, tmp_path):
    shutil.copy(REPOSITORY / "tests/integration/programs/write_greeting.c", tmp_path)
    run_installed(
        "cc -std=c99 -Wall -Werror write_greeting.c $(pkg-config --cflags --libs fairfs) && ./a.out"
    )
    assert run_installed("fairfs get /greeting copy >&2 && cat copy") == "hello"


def test_cpp_program_builds_with_find_package(run_installed, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    (tmp_path / "reader.cc").write_text(READER_SOURCE)
    run_installed(
        "cmake -G Ninja -B build && ninja -C build && printf text > input && fairfs put input /from-cli"
    )
    assert run_installed("build/reader") == "text"


@pytest.mark.parametrize("source", ["deb", "wheel"])
def test_python_package_registers_with_fsspec(run_installed, root, package_directory, source):
    directory = root / "usr/lib/python3/dist-packages"
    if source == "wheel":
        directory = "site"
        run_installed(f"python3 -m pip install --no-index --target site {package_directory}/*.whl")
    program = (
        "import fsspec; s = fsspec.filesystem('fairfs'); s.pipe('/python', b'text'); print(s.cat('/python'))"
    )
    assert run_installed(f'PYTHONPATH={directory} python3 -c "{program}"') == "b'text'\n"


def test_program_runs_a_packaged_workload(run_installed, root):
    output = run_installed(
        f"fairfs bench run {root}/usr/share/fairfs/workloads/main-job-small.toml --output result "
        "--disk-dir . --set duration_s=2 --set cluster.servers=3 --set job.0.processes=16 "
        "--set job.0.file_size=16MiB --set job.1.file_size=16MiB"
    )
    assert "0 mismatches, 0 errors" in output


def test_package_holds_no_build_path(root):
    assert subprocess.run(["grep", "-rlI", REPOSITORY, root], capture_output=True, text=True).stdout == ""
    dynamic_section = subprocess.check_output(["readelf", "-d", root / "usr/bin/fairfs"], text=True)
    assert "RUNPATH" not in dynamic_section and "libfairfs" not in dynamic_section


@pytest.mark.parametrize(
    "line, expected",
    [
        ("fairfs reb", ["rebalance"]),
        ("fairfs disk ''", ["drain", "keep", "accept-loss"]),
        ("fairfs --config file job set ocean --w", ["--weight"]),
        ("fairfs put ''", []),
    ],
)
def test_completion(run_installed, root, line, expected):
    output = run_installed(
        f"""
        source {root}/usr/share/bash-completion/completions/fairfs
        COMP_WORDS=({line})
        COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
        _complete_fairfs fairfs "${{COMP_WORDS[-1]}}" || true
        echo "${{COMPREPLY[@]}}"
        """
    )
    assert output.split() == expected


def test_man_page_describes_nested_commands(root):
    result = subprocess.run(
        ["man", "--warnings", "fairfs"],
        capture_output=True,
        text=True,
        check=True,
        env={**os.environ, "MANPATH": f"{root}/usr/share/man", "LC_ALL": "C"},
    )
    assert result.stderr == ""
    assert all(text in result.stdout for text in ("fairfs disk drain", "fairfs bench run", "--reservation"))


def test_systemd_accepts_the_units(root, tmp_path):
    for unit in (root / "usr/lib/systemd/system").iterdir():
        (tmp_path / unit.name).write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    units = [tmp_path / path.name.replace("@", "@0") for path in tmp_path.iterdir()]
    assert len(units) == 4
    result = subprocess.run(["systemd-analyze", "verify", "--man=no", *units], capture_output=True, text=True)
    assert result.returncode == 0 and "fairfs" not in result.stderr, result.stderr

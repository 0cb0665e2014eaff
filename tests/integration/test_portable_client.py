"""The portable archive and RPM, in a root that holds only glibc 2.28."""
import os
import re
import shutil
import subprocess
import sys

import pytest
from harness.processes import run_program

from conftest import REPOSITORY
from mount_support import run_shell

pytestmark = pytest.mark.skipif(not shutil.which("micromamba"), reason="the portable build needs micromamba")

ENVIRONMENT = REPOSITORY / "build-portable/environment"
GLIBC_FILE_PATTERN = re.compile(r"(ld|libc|libm|libdl|libpthread|librt|libresolv|libnss_(files|dns))[-.].*")
TIMEOUT_S = 120


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("dist")
    subprocess.run([REPOSITORY / "scripts/package.sh", "--portable", directory], check=True)
    return directory


@pytest.fixture(scope="module")
def root(output_directory, cluster, tmp_path_factory):
    """A root with glibc, the cluster's file and key, and the archive in /opt."""
    directory = tmp_path_factory.mktemp("root")
    for name in ("lib64", "opt", "dev", "proc", "tmp", "mount"):
        (directory / name).mkdir()
    for path in (ENVIRONMENT / "x86_64-conda-linux-gnu/sysroot/lib64").glob("*.so.*"):
        if GLIBC_FILE_PATTERN.fullmatch(path.name):
            shutil.copy(path, directory / "lib64")
    subprocess.run(["tar", "-xf", *output_directory.glob("*.tar.gz"), "-C", directory / "opt"], check=True)
    cluster_directory = directory / cluster.directory.relative_to("/")
    cluster_directory.mkdir(parents=True)
    for path in cluster.directory.glob("cluster.*"):
        shutil.copy(path, cluster_directory)
    return directory


@pytest.fixture
def run_in_root(root, cluster, tmp_path):
    """Return a function that runs a script, in which `client` is the archive's program inside the root."""

    def run(script):
        prologue = f"""
            mount --bind {root} {root} && mount --rbind /dev {root}/dev && mount -t proc proc {root}/proc
            client() {{ chroot {root} /opt/bin/fairfs --config {cluster.config_path} "$@"; }}
            cd {root}
        """
        # The pid namespace ends a mount that the script leaves behind.
        command = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-euc"]
        return run_program([*command, prologue + script], TIMEOUT_S, True).stdout

    return run


def test_commands_and_mount_run_on_glibc_alone(run_in_root, root):
    contents = os.urandom(5_000_000)
    (root / "tmp/input").write_bytes(contents)
    output = run_in_root(
        """
        client put /tmp/input /stored >&2
        client mount /mount
        cp mount/stored mount/copy
        client get /copy /tmp/output >&2
        client status >&2
        ls mount
        umount mount
        """
    )
    assert {"copy", "stored"} <= set(output.split())
    assert (root / "tmp/output").read_bytes() == contents


def test_c_program_runs_on_glibc_alone(run_in_root, root, cluster, tmp_path):
    source = REPOSITORY / "tests/integration/programs/write_greeting.c"
    run_shell(
        f"{ENVIRONMENT}/bin/x86_64-conda-linux-gnu-gcc {source} -o {root}/tmp/greet -Wl,-rpath,/opt/lib "
        f"$(PKG_CONFIG_PATH={root}/opt/share/pkgconfig pkg-config --cflags --libs fairfs)",
        tmp_path,
    )
    script = f"FAIRFS_CONFIG={cluster.config_path} chroot . /tmp/greet; client get /greeting /tmp/greeting"
    run_in_root(script)
    assert (root / "tmp/greeting").read_text() == "hello"


def test_python_loads_the_library_after_another_cpp_library(root, cluster):
    program = (
        "import ctypes; ctypes.CDLL('libstdc++.so.6', ctypes.RTLD_GLOBAL); import fairfs\n"
        "with fairfs.Client() as client, client.open('/python', 'w+') as file:\n"
        "    file.write_at(0, b'text'); print(file.read_at(0, 4))"
    )
    environment = {
        "PYTHONPATH": f"{root}/opt/lib/fairfs/python",
        "LD_LIBRARY_PATH": f"{root}/opt/lib",
        "FAIRFS_CONFIG": str(cluster.config_path),
    }
    result = run_program([sys.executable, "-c", program], TIMEOUT_S, True, env=environment)
    assert result.stdout == "b'text'\n"


def test_archive_holds_no_build_path(root):
    result = subprocess.run(["grep", "-rlF", REPOSITORY, root / "opt"], capture_output=True, text=True)
    assert result.stdout == ""


def test_rpm_holds_the_archive_and_needs_no_library(output_directory):
    (package,) = output_directory.glob("*.rpm")
    requirements = subprocess.check_output(["rpm", "-qpR", package], text=True).splitlines()
    packages = {line for line in requirements if not line.startswith(("/", "rpmlib"))}
    assert packages == {"fuse3", "glibc >= 2.28"}
    paths = subprocess.check_output(["tar", "-tf", *output_directory.glob("*.tar.gz")], text=True).split()
    expected = {f"/usr/{path}" for path in paths if not path.endswith("/") and "include/tl/" not in path}
    assert expected <= set(subprocess.check_output(["rpm", "-qpl", package], text=True).split())

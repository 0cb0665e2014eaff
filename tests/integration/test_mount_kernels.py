"""Runs kernel_checks.py on this kernel, and on Debian's under emulation."""
import contextlib
import os
import platform
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster
from kernel_checks import CHECKS, READ_PATHS

GUEST_ROOT = BINARY.parents[1] / "guest"
GUEST_TIMEOUT_S = 600
GUEST_SCRIPT = """
export FAIRFS_CONFIG=/tmp/cluster/cluster.toml PYTHONDONTWRITEBYTECODE=1 PATH=/usr/sbin:/usr/bin
echo "kernel $(uname -r), interfaces $(ls /sys/class/net)"
{binary} cluster up --dir /tmp/cluster --servers 2 --metadata-servers 1 --etcd-members 1 --disk-size 512MiB
for name in a b; do mkdir /tmp/$name; {binary} mount /tmp/$name; done
/usr/bin/python3 {repository}/tests/integration/kernel_checks.py /tmp/a /tmp/b
"""
# The guest's root is a tmpfs with read-only shares of the host's directories.
INIT_SCRIPT = """#!/busybox sh
/busybox mkdir /bin /guest; /busybox --install -s /bin
for module in /modules/*; do insmod $module; done
mount -t tmpfs -o size=80% none /guest; cd /guest; mkdir proc sys dev tmp run; cp /script.sh .
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
mount -t proc none proc; mount -t sysfs none sys; mount -t devtmpfs none dev; ip link set lo up
index=0
for path in {shares}; do
  mkdir -p .$path; mount -t 9p -o trans=virtio,msize=512000,cache=loose,ro share$((index++)) .$path
done
exec switch_root . /bin/bash -c 'bash /script.sh; echo o > /proc/sysrq-trigger; sleep 60'
"""


@pytest.fixture(scope="module")
def generic_io_roots(cluster: Cluster) -> Iterator[list[Path]]:
    """Two mounts that cannot test io_uring, and so treat O_DIRECT as on a kernel with the defect."""
    roots = [cluster.directory / name for name in ("generic-a", "generic-b")]
    with contextlib.ExitStack() as stack:
        for root in roots:
            root.mkdir()
            command = ["strace", "-DfqqZ", "-o", os.devnull, "--seccomp-bpf", "-e", "trace=io_uring_setup",
                       "-e", "inject=io_uring_setup:error=ENOSYS", BINARY, "mount", root]
            subprocess.run(command, env=cluster.environment, check=True, timeout=120)
            stack.callback(cluster.run, "umount", "--force", root, check=False)
        yield roots


@pytest.mark.skipif("io_uring" not in READ_PATHS, reason="needs io_uring")
@pytest.mark.parametrize("check_name", CHECKS)
@pytest.mark.parametrize("fixture_name", ["mount_roots", "generic_io_roots"])
def test_host_kernel(
    request: pytest.FixtureRequest, tmp_path: Path, fixture_name: str, check_name: str
) -> None:
    directories = [root / tmp_path.name for root in request.getfixturevalue(fixture_name)]
    directories[0].mkdir()
    CHECKS[check_name](*directories)


def build_initramfs(directory: Path, version: str, shares: list[Path]) -> bytes:
    (directory / "modules").mkdir()
    command = ["/sbin/modprobe", "-d", GUEST_ROOT, "-S", version, "--show-depends", "--all",
               "virtio_pci", "9pnet_virtio", "9p", "fuse"]
    lines = subprocess.check_output(command, text=True).splitlines()
    module_paths = dict.fromkeys(line.split()[1] for line in lines if line.startswith("insmod"))
    for index, path in enumerate(module_paths):
        shutil.copy(path, directory / "modules" / f"{index:02}.ko")
    busybox = shutil.copy(GUEST_ROOT / "bin/busybox", directory)
    (directory / "script.sh").write_text(GUEST_SCRIPT.format(binary=BINARY, repository=REPOSITORY))
    (directory / "init").write_text(INIT_SCRIPT.format(shares=" ".join(map(str, shares))))
    (directory / "init").chmod(0o755)
    names = "\n".join(str(path.relative_to(directory)) for path in sorted(directory.rglob("*")))
    return subprocess.check_output([busybox, "cpio", "-o", "-H", "newc"], input=names.encode(), cwd=directory)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this host's programs")
def test_debian_kernel(tmp_path: Path) -> None:
    subprocess.run([REPOSITORY / "scripts/unpack-guest-packages.sh", GUEST_ROOT], check=True)
    (version,) = os.listdir(GUEST_ROOT / "lib/modules")
    shares = [Path("/usr"), Path("/etc"), REPOSITORY / "tests", BINARY.parent]
    (tmp_path / "initramfs.cpio").write_bytes(build_initramfs(tmp_path, version, shares))
    # With -icount the guest's clock advances by 1 ns for each instruction, so that neither the emulation nor
    # the host's load expires a lease. The kernel does not boot with it on two CPUs.
    command = [
        "qemu-system-x86_64", "-accel", "tcg", "-icount", "shift=0", "-cpu", "Westmere", "-m", "2560",
        "-nographic", "-no-reboot", "-nic", "none", "-kernel", GUEST_ROOT / f"boot/vmlinuz-{version}",
        "-initrd", tmp_path / "initramfs.cpio", "-append", "console=ttyS0 quiet mitigations=off panic=-1"
    ]
    for index, path in enumerate(shares):
        options = f"mount_tag=share{index},security_model=none,multidevs=remap,readonly=on"
        command += ["-virtfs", f"local,path={path},{options}"]
    output = subprocess.check_output(
        command, stdin=subprocess.DEVNULL, text=True, errors="replace", timeout=GUEST_TIMEOUT_S
    )
    assert f"kernel {version}, interfaces lo\n" in output and version.startswith("6.1."), output
    passed_names = [line.split()[1] for line in output.splitlines() if line.startswith("passed ")]
    assert passed_names == list(CHECKS), output

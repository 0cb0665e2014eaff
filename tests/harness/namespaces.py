"""Private network, mount and PID namespaces. Requires root."""
import contextlib
import ctypes
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_MNT_FORCE, _MNT_DETACH = 1, 2
_OUTER_NAMESPACES_VARIABLE = "FAIRFS_TEST_OUTER_NAMESPACES"
_libc = ctypes.CDLL(None, use_errno=True)


def require_private_namespace(kind: str) -> None:
    """Raise unless enter_namespaces() has replaced the namespace `kind`, which is "net" or "mnt"."""
    outer_namespaces = os.environ.get(_OUTER_NAMESPACES_VARIABLE)
    if not outer_namespaces or os.readlink(f"/proc/self/ns/{kind}") in outer_namespaces.split():
        raise RuntimeError(f"enter_namespaces() has not replaced the {kind} namespace")


def enter_namespaces(*kinds: str) -> None:
    """Execute this script again in new namespaces. Each of `kinds` is "net", "mount" or "pid"."""
    if _OUTER_NAMESPACES_VARIABLE not in os.environ:
        outer_namespaces = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("net", "mnt")]
        os.environ[_OUTER_NAMESPACES_VARIABLE] = " ".join(outer_namespaces)
        options = [f"--{kind}" for kind in kinds]
        if "pid" in kinds:
            options += ["--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, "-u", "-B", *sys.argv])
    if "net" in kinds:
        require_private_namespace("net")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if "mount" in kinds:
        require_private_namespace("mnt")
        # The private copy of an inherited mount would keep its daemon running after the original's unmount.
        for line in reversed(Path("/proc/self/mounts").read_bytes().splitlines()):
            _, mount_point, file_system_type, *_ = line.split()
            if file_system_type == b"fuse.fairfs":
                _libc.umount2(mount_point, _MNT_DETACH)


def enter_network_namespace() -> None:
    """Confine the calling thread, its children and their firewall rules to a new loopback interface."""
    if _libc.unshare(_CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def use_network_namespace(pid: int) -> Iterator[None]:
    """Move the calling thread, and the threads that it creates meanwhile, to the namespace of `pid`."""
    with open("/proc/thread-self/ns/net") as original, open(f"/proc/{pid}/ns/net") as target:
        if _libc.setns(target.fileno(), _CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"setns to the namespace of process {pid} failed")
        try:
            yield
        finally:
            _libc.setns(original.fileno(), _CLONE_NEWNET)


def abort_mount(mount_point: Path) -> None:
    """Fail the pending requests of `mount_point` and detach it, without starting a process."""
    _libc.umount2(bytes(mount_point), _MNT_FORCE | _MNT_DETACH)


def replace_system_file(path: str, source: Path) -> None:
    """Bind `source` over `path`, in this mount namespace only."""
    require_private_namespace("mnt")
    subprocess.run(["mount", "--bind", source, path], check=True)

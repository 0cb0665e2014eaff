"""Runs functions as numeric uids. Requires root."""
import errno
import os
import pickle
import signal
import stat
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from harness.namespaces import enter_namespaces, replace_system_file

ALICE_UID, BOB_UID = 61001, 61002
PROJECT_GID = 62000


def get_outcome(function: Callable[..., Any], *arguments: object) -> Any:
    """Return the result of `function`, or the symbolic errno of its OSError."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode.get(error.errno or 0, repr(error))


class UserProcess:
    """Runs `function` in a child process of `uid`, which SIGALRM ends after `timeout_s`."""

    def __init__(
        self, uid: int, function: Any, *arguments: object, groups: Sequence[int] = (), timeout_s: int = 120
    ) -> None:
        self._read_descriptor, write_descriptor = os.pipe()
        sys.stdout.flush()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                signal.alarm(timeout_s)
                os.setgroups(list(groups))
                os.setresgid(uid, uid, uid)
                os.setresuid(uid, uid, uid)
                with open(write_descriptor, "wb") as output:
                    pickle.dump(get_outcome(function, *arguments), output)
            except BaseException:
                traceback.print_exc()
            finally:
                sys.stdout.flush()
                os._exit(0)
        os.close(write_descriptor)

    def wait_for_outcome(self) -> Any:
        """Return the function's result or errno, as get_outcome does."""
        with open(self._read_descriptor, "rb") as pipe:
            data = pipe.read()
        _, status = os.waitpid(self.pid, 0)
        return pickle.loads(data) if data else f"no result (wait status {status})"


def call_as(uid: int, function: Callable[..., Any], *arguments: object, **options: Any) -> Any:
    return UserProcess(uid, function, *arguments, **options).wait_for_outcome()


def make_home(parent: Path, name: str, uid: int, mode: int = 0o700) -> Path:
    path = parent / name
    path.mkdir()
    os.chown(path, uid, uid)
    path.chmod(mode)
    return path


def enter_mount_namespace() -> None:
    """Execute this script again where alice and bob exist, and /dev/fuse has mode 0666, as udev sets it."""
    enter_namespaces("mount")
    directory = Path(tempfile.mkdtemp(prefix="fairfs-user-mount-"))
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    users = {"alice": ALICE_UID, "bob": BOB_UID}
    user_lines = "".join(f"{name}:x:{uid}:{uid}::/:/bin/sh\n" for name, uid in users.items())
    group_lines = "".join(f"{name}:x:{uid}:\n" for name, uid in users.items())
    group_lines += f"project:x:{PROJECT_GID}:alice,bob\n"
    (directory / "passwd").write_text(Path("/etc/passwd").read_text() + user_lines)
    (directory / "group").write_text(Path("/etc/group").read_text() + group_lines)
    os.mknod(directory / "fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev)
    (directory / "fuse").chmod(0o666)
    for target in ("/etc/passwd", "/etc/group", "/dev/fuse"):
        replace_system_file(target, directory / Path(target).name)
    subprocess.run(["umount", directory], check=True)
    directory.rmdir()

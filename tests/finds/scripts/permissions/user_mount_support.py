"""A site in a private mount namespace, in which an ordinary user can mount. Requires root.

The namespace has its own /etc/passwd, /etc/group and /dev/fuse (mode 0666, as udev sets it).
"""
import os
import shutil
import stat
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from site_support import ALICE_UID, BOB_UID, Site

PROJECT_GID = 62000
sys.dont_write_bytecode = True


def report_harness_error(*exception):
    """Exit with 2, because 1 means that the bug has shown."""
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = report_harness_error


def enter_mount_namespace():
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            ["unshare", "--mount", "--propagation=private", sys.executable, *sys.argv, "--in-namespace"],
        )
    assert os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt")
    directory = Path(tempfile.mkdtemp(prefix="fairfs-user-mount-"))
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    users = {"alice": ALICE_UID, "bob": BOB_UID}
    user_lines = "".join(f"{name}:x:{uid}:{uid}::/:/bin/sh\n" for name, uid in users.items())
    group_lines = "".join(f"{name}:x:{uid}:\n" for name, uid in users.items())
    (directory / "passwd").write_text(Path("/etc/passwd").read_text() + user_lines)
    (directory / "group").write_text(
        Path("/etc/group").read_text() + group_lines + f"project:x:{PROJECT_GID}:alice,bob\n"
    )
    os.mknod(directory / "fuse", stat.S_IFCHR, os.stat("/dev/fuse").st_rdev)
    (directory / "fuse").chmod(0o666)
    for target in ("/etc/passwd", "/etc/group", "/dev/fuse"):
        subprocess.run(["mount", "--bind", directory / Path(target).name, target], check=True)
    subprocess.run(["umount", directory], check=True)
    shutil.rmtree(directory)


class UserSite(Site):
    def run_as_member(self, uid, *arguments, **options):
        """Run a fairfs command as `uid` with the supplementary group PROJECT_GID."""
        options = {"cwd": "/", "capture_output": True, "text": True, "timeout": 60} | options
        return subprocess.run(
            [str(self.program), *map(str, arguments)],
            user=uid,
            group=uid,
            extra_groups=[PROJECT_GID],
            **options,
        )

    def mount_as(self, uid, name, *options):
        mount_point = self.directory / name
        mount_point.mkdir()
        os.chown(mount_point, uid, uid)
        self.mount_points.append(mount_point)
        result = self.run_as_member(uid, "mount", mount_point, *options)
        assert result.returncode == 0, result.stderr
        return mount_point


def find_mount_processes(mount_point):
    """Return the pids of the daemon whose arguments are `mount MOUNT_POINT`, and of its agent."""
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_bytes().split(b"\0")
        except OSError:
            continue
        if arguments[1:3] == [b"mount", os.fsencode(mount_point)]:
            pid = int(path.parent.name)
            return pid, int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0])
    raise LookupError(f"no process serves {mount_point}")

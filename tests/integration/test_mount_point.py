"""A mount whose mount point is mounted again, moved, covered or lazily unmounted."""
import contextlib
import errno
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, KnownBugError, list_processes, wait_until
from mount_support import mount_cluster, pause_processes

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import READ_PATHS  # noqa: E402

MIB = 1 << 20


def test_second_mount_on_one_directory_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with mount_cluster(cluster, tmp_path / "mount") as root:
        second = cluster.run("mount", f"{root}/.", check=False)
        if second.returncode == 0:
            cluster.run("umount", root)
        assert second.returncode == 1 and "already mounted" in second.stderr


def test_mount_all_skips_mounted_entry(cluster: Cluster, tmp_path: Path) -> None:
    root, fstab_path = tmp_path / "mount", tmp_path / "fstab"
    root.mkdir()
    fstab_path.write_text(f"{cluster.config_path} {root} fairfs defaults 0 0\n")
    environment = {**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    subprocess.run(
        [REPOSITORY / "packaging/mount.fairfs", cluster.config_path, root], env=environment, check=True
    )
    try:
        output = subprocess.check_output(
            ["mount", "--all", "--fake", "--verbose", "--fstab", fstab_path],
            env={**environment, "LC_ALL": "C"},
        )
        assert b"already mounted" in output
    finally:
        cluster.run("umount", root)


@pytest.mark.parametrize("options", ["relatime", "nodiratime", "lazytime", "noatime,norelatime,nouser"])
def test_mount_helper_accepts_generic_options(cluster: Cluster, tmp_path: Path, options: str) -> None:
    subprocess.run(
        [REPOSITORY / "packaging/mount.fairfs", cluster.config_path, tmp_path, "-o", f"{options},ro"],
        env={**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"},
        check=True,
    )
    try:
        assert os.statvfs(tmp_path).f_flag & os.ST_RDONLY
    finally:
        cluster.run("umount", tmp_path)


def find_agent_pid(root: Path) -> int:
    (daemon_pid,) = list_processes(root)
    return int(subprocess.check_output(["pgrep", "--parent", str(daemon_pid), "--newest"]))


def test_link_into_root_overlaps_first_size_probe(
    cluster: Cluster, mount_roots: list[Path], tmp_path: Path
) -> None:
    with ThreadPoolExecutor() as pool, mount_cluster(cluster, tmp_path / "mount") as root:
        with open(root / "linked", "w+b", 0) as file:
            with pause_processes(find_agent_pid(root)):
                truncation = pool.submit(os.truncate, mount_roots[0] / "linked", MIB)
                time.sleep(0.3)
                link = pool.submit(os.link, root / "linked", root / "link")
                time.sleep(0.3)
            link.result(timeout=20)
            truncation.result(timeout=20)
            assert len(READ_PATHS["sendfile"](file.fileno(), 0, 2 * MIB)) == MIB


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's agent can clone the mount")
def test_agent_pins_probe_directory_across_remount(cluster: Cluster, tmp_path: Path) -> None:
    def list_pinned_paths() -> list[str]:
        descriptors = Path(f"/proc/{find_agent_pid(root)}/fd").iterdir()
        with contextlib.suppress(FileNotFoundError):  # A starting agent closes descriptors.
            return [path for path in map(os.readlink, descriptors) if "/.fairfs-" in path]
        return []

    with mount_cluster(cluster, tmp_path / "mount") as root:
        expected_paths = list_pinned_paths()
        assert len(expected_paths) == 1
        cluster.run("remount", root)
        wait_until(lambda: list_pinned_paths() == expected_paths)


@pytest.mark.parametrize("change", ["move", "cover", "detach"])
def test_open_file_grows_after_change_of_mount_point(
    cluster: Cluster, mount_roots: list[Path], tmp_path: Path, change: str
) -> None:
    (tmp_path / "old").mkdir()
    root = tmp_path / "old/mount"
    root.mkdir()
    cluster.run("mount", root)
    started_root = root
    try:
        (root / change).write_bytes(b"a" * MIB)
        with open(root / change, "rb", 0) as reader:
            if change == "move":
                root = (tmp_path / "old").rename(tmp_path / "new") / "mount"
            elif change == "cover":
                subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
            else:
                subprocess.run(["umount", "--lazy", root], check=True)
            with open(mount_roots[0] / change, "ab") as writer:
                writer.write(b"b" * MIB)
            assert len(READ_PATHS["sendfile"](reader.fileno(), 0, 3 * MIB)) == 2 * MIB
    finally:
        for _ in range(2):
            cluster.run("umount", root, check=False)
    wait_until(lambda: not list_processes(started_root))


def count_sent_bytes(descriptor: int) -> int:
    with open(os.memfd_create("output"), "wb") as output:
        offset = 0
        while count := os.sendfile(output.fileno(), descriptor, offset, 4 * MIB):
            offset += count
        return offset


def count_sent_bytes_after_growth(descriptor: int, writer_path: Path) -> int:
    assert count_sent_bytes(descriptor) == MIB
    with open(writer_path, "ab") as writer:
        writer.write(b"b" * MIB)
    return count_sent_bytes(descriptor)


def test_open_file_grows_in_remaining_bind_mount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    (mounts[0] / "f").write_bytes(b"a" * MIB)
    bound = tmp_path / "bound"
    bound.mkdir()
    with mount_cluster(cluster, tmp_path / "mount") as root:
        subprocess.run(["mount", "--bind", root / mounts[0].name, bound], check=True)
        try:
            cluster.run("umount", root)
            time.sleep(0.5)  # The agent reads the mount table.
            with open(bound / "f", "rb", 0) as reader:
                assert count_sent_bytes_after_growth(reader.fileno(), mounts[0] / "f") == 2 * MIB
        finally:
            subprocess.run(["umount", "--lazy", bound], check=True)
    wait_until(lambda: not list_processes(root))


def test_file_grows_if_opened_after_lazy_unmount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    (mounts[0] / "f").write_bytes(b"a" * MIB)
    with mount_cluster(cluster, tmp_path / "mount") as root, contextlib.ExitStack() as stack:
        directory = os.open(root / mounts[0].name, os.O_RDONLY)
        stack.callback(os.close, directory)
        subprocess.run(["umount", "--lazy", root], check=True)
        time.sleep(0.5)  # The agent reads the mount table.
        descriptor = os.open("f", os.O_RDONLY, dir_fd=directory)
        stack.callback(os.close, descriptor)
        assert count_sent_bytes_after_growth(descriptor, mounts[0] / "f") == 2 * MIB


@pytest.mark.parametrize("keeps_directory", [True, False])
def test_file_grows_if_opened_in_unmounted_working_directory(
    cluster: Cluster, mounts: list[Path], tmp_path: Path, keeps_directory: bool
) -> None:
    (mounts[0] / "f").write_bytes(b"a" * MIB)
    with mount_cluster(cluster, tmp_path / "mount") as root, contextlib.chdir(root / mounts[0].name):
        subprocess.run(["umount", "--lazy", root], check=True, cwd="/")
        time.sleep(0.5)  # The agent reads the mount table.
        with open("f", "rb", 0) as file:
            if not keeps_directory:
                os.chdir("/")
            assert count_sent_bytes_after_growth(file.fileno(), mounts[0] / "f") == 2 * MIB


def count_sent_bytes_after_opener_has_left(root: Path, mounts: list[Path]) -> int:
    source = "import socket; socket.send_fds(socket.socket(fileno=1), [b'f'], [(f := open('f')).fileno()])"
    (mounts[0] / "f").write_bytes(b"a" * MIB)
    receiver, sender = socket.socketpair()
    with receiver, sender:
        with contextlib.chdir(root / mounts[0].name):
            subprocess.run(["umount", "--lazy", root], check=True, cwd="/")
            time.sleep(0.5)  # The agent reads the mount table.
            subprocess.run([sys.executable, "-c", source], stdout=sender, check=True)
        with open(socket.recv_fds(receiver, 1, 1)[1][0], "rb", 0) as file:
            (mounts[0] / "f").write_bytes(b"a" * 1000)
            try:
                return len(READ_PATHS["sendfile"](file.fileno(), 0, MIB))
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                raise KnownBugError("sendfile gave EIO") from error


def test_file_grows_after_its_opener_has_left_the_unmounted_mount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert count_sent_bytes_after_opener_has_left(root, mounts) == 1000


@pytest.mark.skipif(os.geteuid() != 0, reason="drops a capability")
def test_untraceable_sendfile_succeeds_in_unmounted_mount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    root = tmp_path / "mount"
    root.mkdir()
    command = ["setpriv", "--bounding-set", "-sys_ptrace", BINARY, "mount", root]
    try:
        subprocess.run(command, env=cluster.environment, check=True, timeout=120)
        assert count_sent_bytes_after_opener_has_left(root, mounts) == 1000
    finally:
        cluster.run("umount", "--force", root, check=False)


@pytest.mark.parametrize("open_flags", [os.O_WRONLY | os.O_APPEND, os.O_RDONLY])
def test_seek_end_gives_real_size_if_no_path_leads_to_the_mount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path, open_flags: int
) -> None:
    (mounts[0] / "f").write_bytes(b"a" * 1000)
    with mount_cluster(cluster, tmp_path / "mount") as root, contextlib.chdir(root / mounts[0].name):
        subprocess.run(["umount", "--lazy", root], check=True, cwd="/")
        time.sleep(0.5)  # The agent reads the mount table.
        with open(os.open("f", open_flags), "rb", 0) as file:
            os.chdir("/")
            for size in (2000, 3000, 500):
                time.sleep(0.1)  # An idle appender gives its lease up.
                os.truncate(mounts[0] / "f", size)
                assert os.lseek(file.fileno(), 0, os.SEEK_END) == size


def test_seek_end_succeeds_in_new_process_if_no_path_leads_to_the_mount(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    """Each lseek can meet a probe that has begun with the descriptor of the previous, exited process."""
    opener_source = "import socket as s; s.send_fds(s.socket(fileno=1), [b'f'], [(f := open('f')).fileno()])"
    seeker_source = """if True:
        import os, sys
        if (appender_id := os.fork()) == 0:
            with open(sys.argv[1], "ab", 0) as appender:
                while True:
                    appender.write(b"a")
        try:
            for _ in range(300):
                if (seeker_id := os.fork()) == 0:
                    try:
                        os._exit(os.lseek(0, 0, os.SEEK_END) >= 1 << 40)
                    except OSError as error:
                        os._exit(error.errno)
                assert os.waitstatus_to_exitcode(os.waitpid(seeker_id, 0)[1]) == 0
        finally:
            os.kill(appender_id, 9)
            os.waitpid(appender_id, 0)"""
    (mounts[0] / "f").write_bytes(b"a")
    receiver, sender = socket.socketpair()
    with receiver, sender, mount_cluster(cluster, tmp_path / "mount") as root:
        with contextlib.chdir(root / mounts[0].name):
            subprocess.run(["umount", "--lazy", root], check=True, cwd="/")
            time.sleep(0.5)  # The agent reads the mount table.
            subprocess.run([sys.executable, "-c", opener_source], stdout=sender, check=True)
        with open(socket.recv_fds(receiver, 1, 1)[1][0], "rb", 0) as file:
            subprocess.run([sys.executable, "-c", seeker_source, mounts[0] / "f"], stdin=file, check=True)


def test_parent_follows_move_in_unmounted_working_directory(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    """The agent reaches the mount through ".." of the moved directory, which must start no relocation."""
    for name in ("old/run", "new/marker"):
        (mounts[0] / name).mkdir(parents=True)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        with contextlib.chdir(root / mounts[0].name / "old/run"):
            subprocess.run(["umount", "--lazy", root], check=True, cwd="/")
            time.sleep(0.5)  # The agent reads the mount table.
            with open("f", "wb"):
                os.rename(mounts[0] / "old/run", mounts[0] / "new/run")
                assert os.access("../marker", os.F_OK)

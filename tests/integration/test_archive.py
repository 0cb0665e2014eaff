"""`put --archive` and `get --archive`."""
import os
import re
import signal
import socket
import stat
import subprocess

import pytest
from conftest import BINARY, wait_until
from mount_support import run_shell

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing owners needs root")

MIB = 1 << 20
MARKER = "user.fairfs.archive_source"
TREE_SCRIPT = """
mkdir -p tree/{plain,shared/inner,read-only,empty} && cd tree
for index in $(seq 40); do echo $index > plain/$index; done
head -c 9M /dev/urandom > large
: > zero-length
printf x | dd of=sparse bs=1 seek=1000000 status=none && truncate -s 40M sparse
echo program > set-id && echo secret > read-only/file && echo linked > first-name
ln first-name shared/inner/second-name && ln first-name $'third\\nname \\xff'
ln -s missing dangling && ln -s plain directory-link && ln -P dangling plain/dangling
mkfifo fifo && mknod device c 1 3
setfattr -n user.origin -v ocean large shared read-only/file && setfattr -n user.empty large
setfacl -m u:1234:rw,g:77:r large && setfacl -m u:1234:rwx -d -m u:1234:rwx shared
chown -h 1000:2000 set-id dangling fifo shared plain/7 && chmod 6755 set-id && chmod 3775 shared
chmod 400 read-only/file && chmod 555 read-only
find . -exec touch -h -d '2001-02-03 04:05:06.123456789' {} +
touch -d '1960-01-01 00:00:00.5' plain/1
"""


def describe_tree(root):
    """Return everything that an archive copy keeps, by relative path."""
    description = {}
    first_names = {}
    for path in sorted([root, *root.glob("*"), *root.glob("*/*"), *root.glob("*/*/*")]):
        status = path.lstat()
        name = str(path.relative_to(root))
        if name.startswith("directory-link/"):
            continue
        attribute_names = set() if path.is_symlink() else set(os.listxattr(path)) - {MARKER}
        description[name] = {
            "mode": status.st_mode,
            "owner": (status.st_uid, status.st_gid),
            "time": status.st_mtime_ns,
            "device": status.st_rdev,
            "first_name": first_names.setdefault(status.st_ino, name),
            "attributes": {key: os.getxattr(path, key) for key in attribute_names},
            "target": os.readlink(path) if path.is_symlink() else None,
            "contents": hash(path.read_bytes()) if stat.S_ISREG(status.st_mode) else None,
        }
    return description


def parse_counts(output):
    return {name: int(count) for count, name in re.findall(r"(\d+) (copied|updated|failed)", output)}


class Copier:
    """Copies `source` to `copy` in one direction. Both are visible locally, one of them through a mount."""

    def __init__(self, cluster, command, local_directory, mount_directory):
        self.cluster = cluster
        self.command = command
        self.mount_root = mount_directory.parent
        directories = [local_directory, mount_directory]
        source_directory, copy_directory = directories if command == "put" else reversed(directories)
        run_shell(TREE_SCRIPT, source_directory)
        self.source = source_directory / "tree"
        self.copy = copy_directory / "copy"

    def build_arguments(self, *options, source=None, copy=None):
        paths = [str(source or self.source), str(copy or self.copy)]
        remote_index = 1 if self.command == "put" else 0
        paths[remote_index] = paths[remote_index].removeprefix(str(self.mount_root))
        return [self.command, "-r", "--archive", *options, *paths]

    def run(self, *options, check=True, **paths):
        return self.cluster.run(*self.build_arguments(*options, **paths), check=check)

    def start(self, *options):
        return subprocess.Popen([BINARY, *self.build_arguments(*options)], env=self.cluster.environment)


@pytest.fixture(params=["put", "get"])
def copier(request, cluster, mounts, tmp_path):
    return Copier(cluster, request.param, tmp_path, mounts[0])


def test_copy_keeps_everything_and_a_rerun_changes_nothing(copier):
    with socket.socket(socket.AF_UNIX) as listener:
        directory = os.open(copier.source, os.O_PATH)
        listener.bind(f"/proc/self/fd/{directory}/socket")
        os.close(directory)
    access_time_ns = (copier.source / "large").stat().st_atime_ns
    copier.run()
    assert (copier.copy / "large").stat().st_atime_ns == access_time_ns
    assert describe_tree(copier.copy) == describe_tree(copier.source)
    assert parse_counts(copier.run().stdout) == {"copied": 0, "updated": 0, "failed": 0}
    assert describe_tree(copier.copy) == describe_tree(copier.source)


def test_round_trip_keeps_holes(cluster, mounts, tmp_path):
    copier = Copier(cluster, "put", tmp_path, mounts[0])
    copier.run()
    assert MARKER not in os.listxattr(copier.copy)
    cluster.run("get", "-r", "--archive", f"/{mounts[0].name}/copy", tmp_path / "returned")
    assert describe_tree(tmp_path / "returned") == describe_tree(copier.source)
    assert (tmp_path / "returned/sparse").stat().st_blocks * 512 <= 64 << 10


def test_rerun_copies_only_what_differs(copier):
    copier.run()
    kept_paths = [copier.copy / name for name in ["large", "sparse", *(f"plain/{i}" for i in range(6, 41))]]
    inodes = [path.stat().st_ino for path in kept_paths]
    run_shell(
        """
        echo longer contents > plain/2 && echo 4 > plain/3 && echo new > read-only/new
        chown 5:6 large && setfattr -x user.origin large && setfacl -b shared
        rm shared/inner/second-name && cp -a first-name shared/inner/second-name
        ln -f plain/4 plain/5
        """,
        copier.source,
    )
    copier.run()
    assert describe_tree(copier.copy) == describe_tree(copier.source)
    assert [path.stat().st_ino for path in kept_paths] == inodes


def test_existing_directory_receives_the_source_and_passes_no_acl_on(copier):
    copier.copy.mkdir()
    run_shell("setfacl -d -m u:99:rwx .", copier.copy)
    copier.run()
    assert parse_counts(copier.run().stdout)["copied"] == 0
    assert os.listdir(copier.copy) == ["tree"]
    assert describe_tree(copier.copy / "tree") == describe_tree(copier.source)


def test_parts_copy_each_file_once(copier):
    commands = [[BINARY, *copier.build_arguments("--part", f"{index}/3")] for index in range(3)]
    processes = [subprocess.Popen(command, env=copier.cluster.environment) for command in commands]
    assert [process.wait(timeout=120) for process in processes] == [0, 0, 0]
    assert describe_tree(copier.copy) == describe_tree(copier.source)
    copier.run("--part", "0/3", copy=copier.copy.with_name("third"))
    assert 0 < len(os.listdir(copier.copy.with_name("third") / "plain")) < 30


def test_rerun_completes_a_killed_copy(copier):
    for index in range(8):
        (copier.source / f"big-{index}").write_bytes(os.urandom(8 * MIB))
    with copier.start() as process:

        def has_temporary_file():
            process.send_signal(signal.SIGSTOP)
            if process.poll() is not None or list(copier.copy.glob(".fairfs-*")):
                return True
            process.send_signal(signal.SIGCONT)
            return False

        wait_until(has_temporary_file, interval_s=0.002)
        process.kill()
    copier.run()
    assert describe_tree(copier.copy) == describe_tree(copier.source)


def test_verify_finds_and_repairs_a_change_that_keeps_size_and_time(copier):
    copier.run("--verify")
    for name, offset in [("large", 8 * MIB), ("sparse", 30 * MIB)]:
        status = (copier.copy / name).stat()
        with open(copier.copy / name, "r+b") as file:
            file.seek(offset)
            file.write(b"changed")
        os.utime(copier.copy / name, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert parse_counts(copier.run().stdout)["copied"] == 0
    result = copier.run("--verify")
    assert parse_counts(result.stdout)["copied"] == 2 and result.stderr.count("differs") == 2
    assert describe_tree(copier.copy) == describe_tree(copier.source)


def test_entry_of_another_type_is_reported_and_kept(copier):
    copier.copy.mkdir()
    (copier.copy / "dangling").write_text("only copy")
    (copier.copy / "outside").mkdir()
    (copier.copy / "plain").symlink_to("outside")
    result = copier.run(source=f"{copier.source}/.", check=False)
    assert result.returncode == 1 and parse_counts(result.stdout)["failed"] == 2
    assert (copier.copy / "dangling").read_text() == "only copy"
    assert os.listdir(copier.copy / "outside") == []
    assert (copier.copy / "large").read_bytes() == (copier.source / "large").read_bytes()


def test_planted_file_gets_no_set_id_bits(copier):
    copier.run()
    planted = copier.copy / "set-id"
    status = planted.stat()
    planted.unlink()
    planted.write_text("planted\n")
    os.utime(planted, ns=(status.st_atime_ns, status.st_mtime_ns))
    copier.run()
    assert planted.read_text() == "program\n"


@pytest.mark.parametrize("destination", ["tree/plain/inner", "."])
def test_copy_into_itself_through_a_mount_is_refused(cluster, mounts, destination):
    run_shell(TREE_SCRIPT, mounts[0])
    inode = (mounts[0] / "tree/large").stat().st_ino
    status, output = cluster.try_run(
        "put", "-r", "--archive", mounts[0] / "tree", f"/{mounts[0].name}/{destination}"
    )
    assert status == 1 and "into itself" in output
    assert (mounts[0] / "tree/large").stat().st_ino == inode


@pytest.mark.parametrize(
    "options", [["--verify"], *(["--archive", "--part", part] for part in ["3/3", "1", "-1/2", "0/0", ""])]
)
def test_bad_options_are_refused(cluster, tmp_path, options):
    status, output = cluster.try_run("put", "-r", *options, tmp_path, "/refused")
    assert status != 0 and "--part" in output
    assert "refused" not in cluster.run("ls", "/").stdout


def test_other_source_with_the_same_name_is_refused_and_a_rerun_is_not(copier):
    copier.run()
    other_source = copier.source.parent / "other" / copier.source.name
    other_source.mkdir(parents=True)
    (other_source / "set-id").write_text("other")
    result = copier.run(source=other_source, check=False)
    assert result.returncode == 1 and "other/tree/." in result.stderr
    assert describe_tree(copier.copy) == describe_tree(copier.source)
    result = copier.run(source=f"{copier.source.parent}//./tree/")
    assert parse_counts(result.stdout) == {"copied": 0, "updated": 0, "failed": 0}


def test_hosts_that_mount_one_network_file_system_update_the_same_copy(cluster, mounts):
    (mounts[0] / "source").mkdir()
    for host in ("first", "second"):
        (mounts[0] / "source/file").write_text(host)
        arguments = ["put", "-r", "--archive", mounts[0] / "source", f"/{mounts[0].name}/copy"]
        command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host, BINARY, *arguments]
        subprocess.run(command, env=cluster.environment, check=True, timeout=60)
        assert (mounts[0] / "copy/file").read_text() == host

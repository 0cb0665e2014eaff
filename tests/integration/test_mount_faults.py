"""Mounts while servers fail."""
import os
import random
import subprocess
import time

from conftest import BINARY, REPOSITORY, wait_until
from mount_support import mount_cluster, start_python
from test_maintenance import MIB, get_used_bytes, list_disks


def test_killed_servers_cause_delay_and_no_error(start_cluster):
    cluster = start_cluster("--servers", 4)
    data = random.Random(1).randbytes(40 << 20)
    with mount_cluster(cluster, cluster.directory / "a") as first, mount_cluster(
        cluster, cluster.directory / "b"
    ) as second:
        (first / "old").write_bytes(data)
        with open(second / "old", "rb", 0) as reader, open(first / "new", "wb", 0) as writer:
            for offset in range(0, len(data), 1 << 20):
                if offset == 10 << 20:
                    cluster.control("kill", "--server", 1)
                writer.write(reader.read(1 << 20))
        assert (second / "new").read_bytes() == data


def test_process_can_be_killed_and_mount_removed_with_servers_down(start_cluster):
    cluster = start_cluster("--servers", 2)
    with mount_cluster(cluster, cluster.directory / "a") as directory:
        writer = start_python(
            """
            with open(sys.argv[1], "wb", 0) as file:
                file.write(b"first")
                print(flush=True)
                input()
                file.write(b"second")""",
            directory / "f",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        writer.stdout.readline()
        cluster.control("kill", "--server", "all")
        print(file=writer.stdin, flush=True)
        lister = subprocess.Popen(["ls", directory])
        time.sleep(1)
        for process in (writer, lister):
            assert process.poll() is None
            process.terminate()
            process.wait(timeout=30)
        cluster.run("umount", directory)
        assert not directory.is_mount()


def test_lock_of_dead_mount_is_released(start_cluster):
    cluster = start_cluster("--servers", 2)
    directory = cluster.directory / "a"
    directory.mkdir()
    daemon = subprocess.Popen([BINARY, "mount", "--foreground", directory], env=cluster.environment)
    with mount_cluster(cluster, cluster.directory / "b") as other:
        holder = start_python(
            """
            import fcntl, time
            while not os.path.ismount(sys.argv[1]):
                time.sleep(0.1)
            fcntl.flock(os.open(sys.argv[1] + "/f", os.O_CREAT), fcntl.LOCK_EX)
            print(flush=True)
            time.sleep(600)""",
            directory,
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        for process in (daemon, holder):
            process.kill()
            process.wait()
        cluster.run("umount", "--force", directory)
        assert subprocess.run(["flock", "--nonblock", other / "f", "true"]).returncode == 1
        subprocess.run(["flock", other / "f", "true"], check=True, timeout=90)


def test_mount_helper_accepts_fstab_options(cluster, tmp_path):
    environment = {**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    subprocess.run(
        [
            REPOSITORY / "packaging/mount.fairfs",
            cluster.config_path,
            tmp_path,
            "-n",
            "-o",
            "ro,_netdev,nofail",
        ],
        env=environment,
        check=True,
    )
    try:
        assert os.statvfs(tmp_path).f_flag & os.ST_RDONLY
    finally:
        cluster.run("umount", tmp_path)


def start_writer(path, write_behind_size):
    return subprocess.Popen(
        ["dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=400"],
        env={"FAIRFS_WRITE_BEHIND": write_behind_size},
        stderr=subprocess.PIPE,
        text=True,
    )


def expect_enospc(writer):
    try:
        assert "No space left on device" in writer.communicate(timeout=20)[1]
    finally:
        writer.kill()


def test_full_disks_give_enospc_with_much_data_in_flight(start_cluster):
    cluster = start_cluster("--servers", 4, "--disk-size", "128MiB")
    with mount_cluster(cluster, cluster.directory / "a") as directory:
        for _ in range(3):
            expect_enospc(start_writer(directory / "f", "256MiB"))


def test_writers_of_many_groups_get_enospc_and_fill_the_disks(start_cluster):
    cluster = start_cluster("--servers", 6, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a") as directory:
        for writer in [start_writer(directory / str(index), "32MiB") for index in range(12)]:
            expect_enospc(writer)
        wait_until(lambda: min(disk["free_bytes"] for disk in list_disks(cluster)) < MIB)


def test_full_cluster_gives_enospc_and_recovers_when_a_server_fails(start_cluster):
    cluster = start_cluster("--servers", 4, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a") as directory:
        expect_enospc(start_writer(directory / "first", "32MiB"))
        cluster.control("kill", "--server", 0)
        expect_enospc(start_writer(directory / "second", "32MiB"))
        cluster.control("restart", "--server", 0)
        cluster.run("rm", "/first", "/second")
        cluster.run("status", "--wait", 60)
        wait_until(lambda: max(map(get_used_bytes, list_disks(cluster))) < MIB)
        (directory / "third").write_bytes(bytes(10 * MIB))

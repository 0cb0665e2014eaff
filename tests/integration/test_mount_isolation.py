"""What one process or job of a node does must not change the settings or the service of another."""
import contextlib
import os
import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, KnownBugError, check_result, list_processes, wait_until
from mount_support import mount_cluster, pause_processes, start_python
from test_mount_coherence import get_parent_pid
from test_mount_write_behind import pause_storage

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402

MIB = 1 << 20
NOBODY = 65534


def test_agent_has_bounded_threads_when_leases_return(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Each open file sends size probes, and repeats them while the mount does not answer."""
    with mount_cluster(
        cluster, tmp_path / "mount"
    ) as root, contextlib.ExitStack() as stack:
        (root / "many").mkdir()
        for index in range(900):
            stack.enter_context(open(root / f"many/{index}", "w+b", 0))
        pid = find_mount_process(root)
        (agent,) = (
            agent
            for agent in list_processes("mount-agent")
            if get_parent_pid(agent) == pid
        )
        with pause_processes(pid):
            time.sleep(3)
        thread_counts = []
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            with pause_processes(pid):
                time.sleep(0.02)
                thread_counts.append(len(os.listdir(f"/proc/{agent}/task")))
            time.sleep(0.02)
        assert max(thread_counts) < 550


@pytest.mark.parametrize(
    "command", ['"$0" -c "$1"', '( echo header; exec "$0" -c "$1" )']
)
def test_exported_variable_applies_to_redirection(
    cluster: Cluster, mounts: list[Path], command: str
) -> None:
    os.setxattr(mounts[0], "user.fairfs.write_behind", b"1MiB")
    source = "import os; os.write(2, b'r'); os.read(0, 1); os.write(1, b'data'); os.write(2, b'w')"
    script = f'export FAIRFS_WRITE_BEHIND=0\n{command} > "$2"\n'
    with subprocess.Popen(
        ["bash", "-c", script, sys.executable, source, mounts[0] / "f"],
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    ) as writer:
        assert writer.stderr.read(1) == b"r"
        with pause_storage(cluster):
            writer.stdin.write(b"g")
            assert not select.select([writer.stderr], [], [], 1)[0]
        assert writer.wait() == 0


def test_exported_variable_applies_after_exec_of_same_program(cluster: Cluster, mounts: list[Path]) -> None:
    os.setxattr(mounts[0], "user.fairfs.write_behind", b"1MiB")
    first_source = """import os, sys
os.dup2(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), 1)
os.write(1, b"header")
os.execve(sys.executable, [sys.executable, "-c", sys.argv[2]], {"FAIRFS_WRITE_BEHIND": "0"})"""
    source = "import os; os.write(2, b'r'); os.read(0, 1); os.write(1, b'data'); os.write(2, b'w')"
    command = [sys.executable, "-c", first_source, mounts[0] / "f", source]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as writer:
        assert writer.stderr.read(1) == b"r"
        with pause_storage(cluster):
            writer.stdin.write(b"g")
            assert not select.select([writer.stderr], [], [], 1)[0]
        assert writer.wait() == 0


@pytest.mark.parametrize(
    "command, is_exported",
    [
        ('export FAIRFS_WRITE_BEHIND=1MiB\n"$0" -c "$1" > "$2"', True),
        ('{ FAIRFS_WRITE_BEHIND=1MiB /bin/echo first; "$0" -c "$1"; } > "$2"', False),
    ],
    ids=["writer", "earlier_writer"],
)
def test_exported_variable_enables_write_behind_for_redirection(
    cluster: Cluster, mounts: list[Path], command: str, is_exported: bool
) -> None:
    source = "import os; os.write(2, b'r'); os.read(0, 1); os.write(1, b'data'); os.write(2, b'w')"
    arguments = ["bash", "-c", command + "\n", sys.executable, source, mounts[0] / "f"]
    writer = subprocess.Popen(
        arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0, start_new_session=True
    )
    try:
        assert select.select([writer.stderr], [], [], 120)[0], "the writer has not started after 120 s"
        assert writer.stderr.read(1) == b"r"
        with pause_storage(cluster):
            writer.stdin.write(b"g")
            is_buffered = bool(select.select([writer.stderr], [], [], 10 if is_exported else 1)[0])
        assert (writer.communicate(timeout=120)[1], writer.returncode) == (b"w", 0)
    finally:
        if writer.poll() is None:
            os.killpg(writer.pid, signal.SIGKILL)
    assert is_buffered == is_exported
    assert (mounts[1] / "f").read_bytes() == (b"data" if is_exported else b"first\ndata")


def test_redirection_keeps_its_lock_for_a_writer_with_other_settings(mounts: list[Path]) -> None:
    script = 'exec 9> "$0"; flock 9; FAIRFS_WRITE_BEHIND=1MiB /bin/echo data >&9; flock -n "$1" true'
    assert subprocess.run(["bash", "-c", script, mounts[0] / "f", mounts[1] / "f"]).returncode == 1
    assert (mounts[1] / "f").read_bytes() == b"data\n"


def test_blocked_memory_map_hides_no_settings_of_others(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """A second mmap writes the dirty page back, and holds the lock that a read of the environment needs."""
    (mounts[0] / "mapped").write_bytes(b".")
    mapper = start_python(
        """
        import ctypes, mmap, threading, time
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[0] = 1
        def open_later():
            input()
            os.open(sys.argv[1] + ".directory/other", os.O_RDONLY | os.O_CREAT)
        os.mkdir(sys.argv[1] + ".directory")
        map_file = ctypes.CDLL(None).mmap  # Unlike the mmap module, it releases the GIL.
        print(flush=True)
        input()
        threading.Thread(target=open_later).start()
        map_file(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))""",
        mounts[0] / "mapped",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    mapper.stdout.readline()
    with pause_storage(cluster):
        for _ in range(2):
            print(file=mapper.stdin, flush=True)
            time.sleep(0.3)
        opener = start_python(
            "os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)",
            mounts[0] / "f",
            env={"FAIRFS_WRITE_BEHIND": "invalid"},
            stderr=subprocess.PIPE,
        )
        assert "Invalid argument" in opener.communicate(timeout=60)[1]
    assert mapper.wait() == 0


def test_reused_pid_does_not_inherit_job(cluster: Cluster, mounts: list[Path]) -> None:
    cluster.run("job", "set", "owned", "--owner", 1234)
    mounts[0].chmod(0o777)
    source = """
        import ctypes, struct, subprocess
        directory = os.open(sys.argv[1], os.O_RDONLY)
        os.fchdir(directory)
        first = subprocess.Popen(["touch", "f"], user=1234, group=1234, env={"FAIRFS_JOB": "owned"})
        assert first.wait() == 0
        pid = ctypes.c_int(first.pid)
        arguments = struct.pack("11Q", 0, 0, 0, 0, 17, 0, 0, 0, ctypes.addressof(pid), 1, 0)
        child = ctypes.PyDLL(None).syscall(435, arguments, ctypes.c_size_t(len(arguments)))  # clone3
        if child == 0:
            os.setgid(int(sys.argv[2]))
            os.setuid(int(sys.argv[2]))
            os.mkdir("directory")
        elif child > 0:
            assert os.waitpid(child, 0)[1] == 0
        else:
            os.mkdir("directory")  # Another process has taken the pid, or the call is not permitted."""
    assert start_python(source, mounts[0], NOBODY).wait() == 0


def count_kernel_requests(root: Path) -> int:
    return int(os.getxattr(root, "user.fairfs.request_counts").split()[0].split(b"=")[1])


def test_waiting_asynchronous_reads_leave_room_for_others(
    cluster: Cluster, mounts: list[Path]
) -> None:
    """Above the mount's limit, the kernel blocks the submissions of all jobs."""
    read_count, stride = 1500, 8192

    def start_page_reads() -> None:
        for index in range(read_count):
            os.posix_fadvise(
                file.fileno(), index * stride, 4096, os.POSIX_FADV_WILLNEED
            )

    (mounts[1] / "f").write_bytes(bytes(read_count * stride))
    with open(
        mounts[0] / "f", "rb", 0
    ) as file, ThreadPoolExecutor() as pool, pause_storage(cluster):
        first_count = count_kernel_requests(mounts[0].parent)
        pool.submit(start_page_reads).result(timeout=30)
        assert count_kernel_requests(mounts[0].parent) - first_count >= read_count


def test_waiting_direct_reads_leave_room_for_others(cluster: Cluster, mounts: list[Path]) -> None:
    """The reads exceed the limit of one job, so some wait in the mount."""
    read_count, stride = 1500, 8192

    def have_reads_arrived() -> bool:
        time.sleep(1)  # Each query adds requests, which must stay far fewer than the excess.
        return count_kernel_requests(mounts[0].parent) - first_count >= read_count

    (mounts[1] / "f").write_bytes(bytes(read_count * stride))
    with open(os.open(mounts[0] / "f", os.O_RDONLY | os.O_DIRECT), "rb", 0) as file:
        with ThreadPoolExecutor(read_count) as pool, pause_storage(cluster):
            first_count = count_kernel_requests(mounts[0].parent)
            reads = [pool.submit(os.pread, file.fileno(), 1, index * stride) for index in range(read_count)]
            wait_until(have_reads_arrived, timeout_s=30)
        assert [read.result() for read in reads] == [bytes(1)] * read_count


def test_reader_does_not_wait_for_fetch_of_limited_job(
    cluster: Cluster, mounts: list[Path]
) -> None:
    cluster.run("job", "set", "limited", "--limit", "16KiB/s")
    paths = [mounts[0] / str(index) for index in range(8)]
    for path in paths:
        (mounts[1] / path.name).write_bytes(bytes(2 * MIB))
    time.sleep(2)  # The servers learn the limit.
    readers = [
        subprocess.Popen(
            ["cat", path], env={"FAIRFS_JOB": "limited"}, stdout=subprocess.DEVNULL
        )
        for path in paths
    ]
    try:
        time.sleep(2)
        # The fetches of the limited job time out after 30 s.
        subprocess.run(
            ["cat", *paths], stdout=subprocess.DEVNULL, check=True, timeout=25
        )
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()


@pytest.mark.xfail(
    reason="HANG14: the kernel waits uninterruptibly for a write-back and for the inode lock"
)
@pytest.mark.parametrize("case", ["dirty_page", "second_append"])
def test_waiting_process_can_be_killed(
    cluster: Cluster, mounts: list[Path], case: str
) -> None:
    (mounts[0] / "f").write_bytes(b".")
    source = """
        import mmap
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
        if sys.argv[2] == "dirty_page":
            mapping = mmap.mmap(descriptor, 0)
            mapping[0] = 1
        print(flush=True)
        input()
        mapping.flush() if sys.argv[2] == "dirty_page" else os.write(descriptor, b"x")"""
    processes = []
    for _ in range(2 if case == "second_append" else 1):
        processes.append(
            start_python(
                source,
                mounts[0] / "f",
                case,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        )
        processes[-1].stdout.readline()
    try:
        with pause_storage(cluster):
            for process in processes:
                print(file=process.stdin, flush=True)
                time.sleep(0.5)
            processes[-1].kill()
            processes[-1].wait(timeout=8)
    finally:
        for process in processes:
            process.wait()


@pytest.mark.skipif(os.geteuid() != 0, reason="acts as another uid")
@pytest.mark.parametrize(
    "writer",
    [
        "/bin/echo",
        pytest.param("echo", marks=pytest.mark.xfail(
            raises=KnownBugError, strict=True, reason="WRONG16: /proc lacks a shell's exported variables")),
    ],
    ids=["program", "shell"],
)
def test_exported_job_applies_to_redirection(cluster: Cluster, mounts: list[Path], writer: str) -> None:
    """The job of another user is refused, which shows whether it was applied."""
    cluster.run("job", "set", "foreign", "--owner", 1234)
    mounts[0].chmod(0o777)
    statuses = [
        subprocess.run(
            ["bash", "-c", f"export FAIRFS_JOB=foreign; {command}; exit $?"],
            cwd=mounts[0],
            user=NOBODY,
            group=NOBODY,
        ).returncode
        for command in ("touch argument", f"{writer} data > redirected")
    ]
    check_result(statuses, [1, 1], is_known_bug=statuses == [1, 0])


@pytest.mark.xfail(
    strict=False,
    reason="SHARE4: the jobs of a node share the kernel's pages and their reads",
)
def test_page_fault_does_not_wait_for_limited_job(
    cluster: Cluster, mounts: list[Path], tmp_path: Path
) -> None:
    cluster.run("job", "set", "limited-mapper", "--limit", "16KiB/s")
    (mounts[1] / "f").write_bytes(bytes(8 * MIB))
    time.sleep(2)  # The servers learn the limit.
    source = "import mmap; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[:]"
    mappers = []
    try:
        with mount_cluster(cluster, tmp_path / "mount") as root:
            for job in ("limited-mapper", "unlimited-mapper"):
                mappers.append(
                    start_python(
                        source, root / mounts[1].name / "f", env={"FAIRFS_JOB": job}
                    )
                )
                time.sleep(1)
            assert mappers[-1].wait(timeout=4) == 0
    finally:
        for mapper in mappers:
            mapper.kill()
            mapper.wait()

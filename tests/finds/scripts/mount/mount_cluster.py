"""Starts a temporary fairfs cluster with mounts, for the test scripts in this directory."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FAIRFS = str(Path(os.environ["FAIRFS_BUILD"]) / "bin" / "fairfs")
IS_CONTROL = "--control" in sys.argv
KIB = 1 << 10
MIB = 1 << 20


class Cluster:
    """A cluster in a temporary directory. Each mount is a separate process and stands for one node."""

    def __init__(self, *arguments, server_count=3, disk_size="1GiB"):
        self.directory = Path(tempfile.mkdtemp(prefix="fairfs-mount-test-"))
        self.directory.chmod(0o755)
        self.cluster_directory = self.directory / "cluster"
        self.environment = dict(os.environ, FAIRFS_CONFIG=str(self.cluster_directory / "cluster.toml"))
        self.up_arguments = ["--servers", server_count, "--disk-size", disk_size, *arguments]
        self.mount_processes = {}

    def __enter__(self):
        try:
            self.run_command("cluster", "up", "--dir", self.cluster_directory, *self.up_arguments)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for mount_point, process in self.mount_processes.items():
            if process.poll() is None:
                process.send_signal(signal.SIGCONT)
            self.run_command("umount", "--force", mount_point, check=False)
        for process in self.mount_processes.values():
            try:
                process.wait(timeout=10)
            except subprocess.TimeoutExpired:
                process.kill()
        self.run_command("cluster", "down", "--dir", self.cluster_directory, check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=120):
        result = subprocess.run(
            [FAIRFS, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"fairfs {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_mount(self, name, *arguments):
        """Returns the mount point, once the mount serves requests."""
        mount_point = self.directory / name
        mount_point.mkdir(exist_ok=True)
        with open(self.directory / f"{name}.log", "a") as log_file:
            self.mount_processes[mount_point] = subprocess.Popen(
                [FAIRFS, "mount", "--foreground", str(mount_point), *arguments],
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
            )
        wait_until(lambda: f" {mount_point} " in Path("/proc/self/mounts").read_text(), timeout=30)
        os.listdir(mount_point)
        time.sleep(0.2)
        return mount_point

    def connect_client(self):
        os.environ["FAIRFS_LIBRARY"] = str(Path(os.environ["FAIRFS_BUILD"]) / "lib" / "libfairfs.so")
        sys.path.insert(0, str(Path(os.environ["FAIRFS_SOURCE"]) / "python"))
        import fairfs
        return fairfs.Client(self.environment["FAIRFS_CONFIG"])

    def list_daemon_pids(self, kind):
        """`kind` is "storage", "metadata" or "etcd"."""
        paths = sorted((self.cluster_directory / "run").glob(f"{kind}*.pid"))
        return [int(path.read_text().split()[0]) for path in paths]

    def read_file(self, path):
        """Reads `path` with `fairfs get`, which uses no mount."""
        output_path = self.directory / "fetched"
        self.run_command("get", path, output_path)
        data = output_path.read_bytes()
        output_path.unlink()
        return data


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within timeout={timeout} s")
        time.sleep(0.01)


@contextlib.contextmanager
def pause_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def exit_with_verdict(is_bug_shown):
    print("FAIL: the bug shows" if is_bug_shown else "PASS")
    sys.exit(1 if is_bug_shown else 0)

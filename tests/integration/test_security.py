"""An ordinary user, authenticated by a private munged, on a cluster that root administers."""
import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import BINARY, COMMAND_TIMEOUT_S, Cluster, run_fairfs, wait_until

USER_ID = 65534
OTHER_USER_ID = 65533

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the uid requires root")


class SharedCluster(Cluster):
    """A cluster whose directory and program other users can reach."""

    def run_program_as(self, uid: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            list(map(str, arguments)),
            user=uid,
            group=uid,
            extra_groups=[],
            cwd="/",
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )

    def run_as(self, uid: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.run_program_as(uid, self.directory / "fairfs", *arguments)

    def create_local_file(self, name: str, size: int) -> Path:
        path = self.directory / "local" / name
        path.write_bytes(os.urandom(size))
        path.chmod(0o644)
        return path


@contextlib.contextmanager
def run_munged(directory: Path, name: str, environment: dict[str, str] | None = None) -> Iterator[None]:
    options = [f"--{option}={directory}/{name}.{option}" for option in ("socket", "pid-file", "seed-file")]
    command = ["/usr/sbin/munged", "--foreground", "--force", f"--key-file={directory}/munge.key", *options]
    with subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL) as munged:
        try:
            wait_until((directory / f"{name}.pid-file").exists)
            yield
        finally:
            munged.terminate()


@pytest.fixture(scope="module")
def site() -> Iterator[SharedCluster]:
    with tempfile.TemporaryDirectory(prefix="fairfs-security-", dir="/tmp") as name:
        directory = Path(name)
        directory.chmod(0o755)
        shutil.copy(BINARY, directory / "fairfs")
        (directory / "local").mkdir()
        (directory / "local").chmod(0o777)
        (directory / "munge.key").touch(0o600)
        (directory / "munge.key").write_bytes(os.urandom(32))
        cluster = SharedCluster(directory)
        with run_munged(directory, "munge"):
            try:
                cluster.control("up", "--servers", 3, "--set", "security.munge_socket=munge.socket")
                yield cluster
            finally:
                cluster.destroy()


def assert_succeeded(result: subprocess.CompletedProcess[str]) -> None:
    assert result.returncode == 0, result.stderr


def assert_refused(result: subprocess.CompletedProcess[str], expected_text: str) -> None:
    assert result.returncode != 0 and expected_text in result.stderr, result.stderr


def test_user_writes_and_reads_own_file(site: SharedCluster) -> None:
    source = site.create_local_file("own", 5_000_000)
    copy = source.with_suffix(".copy")
    assert_succeeded(site.run_as(USER_ID, "put", source, "/own"))
    assert_succeeded(site.run_as(USER_ID, "get", "/own", copy))
    assert copy.read_bytes() == source.read_bytes()
    assert str(USER_ID) in site.run("stat", "/own").stdout


def test_user_cannot_read_or_remove_file_of_another_user(site: SharedCluster) -> None:
    source = site.create_local_file("private", 1000)
    os.chown(source, OTHER_USER_ID, OTHER_USER_ID)
    source.chmod(0o600)
    assert_succeeded(site.run_as(OTHER_USER_ID, "put", source, "/private"))
    assert_refused(site.run_as(USER_ID, "get", "/private", source.with_suffix(".copy")), "permission denied")
    assert_refused(site.run_as(USER_ID, "rm", "/private"), f"uid {USER_ID}")


def test_parts_of_a_users_archive_copy_fill_read_only_directories(site: SharedCluster) -> None:
    source = site.directory / "local/read-only"
    for index in range(600):
        (source / str(index % 20)).mkdir(0o555, parents=True, exist_ok=True)
        (source / str(index % 20) / str(index)).write_text("x")

    def copy_part(index: int) -> subprocess.CompletedProcess[str]:
        return site.run_as(USER_ID, "put", "-r", "--archive", source, "/read-only", "--part", f"{index}/4")

    with ThreadPoolExecutor() as pool:
        for result in pool.map(copy_part, range(4)):
            assert_succeeded(result)
    assert len(site.run("find", "/read-only", "--type", "f").stdout.split()) == 600
    assert site.run("ls", "-l", "/read-only").stdout.count("dr-xr-xr-x") == 20


def test_only_administrator_sets_weights(site: SharedCluster) -> None:
    assert_refused(site.run_as(USER_ID, "job", "set", "mine", "--weight", 100), "cluster key")


def test_only_administrator_runs_fsck(site: SharedCluster) -> None:
    site.run("put", site.create_local_file("checked", 1000), "/checked")
    result = site.run_as(USER_ID, "fsck")
    assert_refused(result, "cluster key")
    assert "problem" not in result.stdout + result.stderr


def test_user_charges_only_own_or_shared_jobs(site: SharedCluster) -> None:
    site.run("job", "set", "ocean", "--weight", 8, "--owner", OTHER_USER_ID)
    site.run("job", "set", "shared", "--owner", "any")
    assert_succeeded(site.run_as(OTHER_USER_ID, "ls", "/", "--job", "ocean"))
    assert_refused(site.run_as(USER_ID, "ls", "/", "--job", "ocean"), "does not belong")
    source = site.create_local_file("charged", 1000)
    for job in ("shared", "invented"):
        assert_succeeded(site.run_as(USER_ID, "put", source, f"/{job}", "--job", job))
    jobs = site.run("job", "list").stdout
    assert f"user.{USER_ID}" in jobs and "invented" not in jobs


@pytest.mark.parametrize(
    "uid, registered_job, given_job",
    [(6001, "land", "land"), (6002, "slurm.5.east", "slurm.5"), (6003, "slurm.6", "slurm.6.east")],
)
def test_registered_job_is_charged(
    site: SharedCluster, uid: int, registered_job: str, given_job: str
) -> None:
    site.run("job", "set", "slurm.5.central", "--owner", OTHER_USER_ID)
    site.run("job", "set", registered_job, *(["--owner", uid] if given_job.startswith("slurm") else []))
    assert_succeeded(site.run_as(uid, "ls", "/", "--job", given_job))
    assert f"user.{uid}" not in site.run("job", "list").stdout


def test_user_cannot_read_keys_or_stored_data(site: SharedCluster) -> None:
    result = site.run_program_as(USER_ID, "find", site.directory, "-type", "f", "-readable")
    readable_paths = [Path(line).relative_to(site.directory) for line in result.stdout.splitlines()]
    assert Path("cluster.key.pub") in readable_paths
    assert not [
        path
        for path in readable_paths
        if path.name == "cluster.key" or path.parts[0].startswith(("etcd-", "metadata-", "storage-"))
    ]


def test_etcd_requires_certificate(site: SharedCluster) -> None:
    member = site.load_config()["etcd"][0]
    tls_directory = site.directory / member["directory"] / "tls"
    query = ["etcdctl", "--command-timeout=2s", "get", "--prefix", "--keys-only", "/fairfs"]
    for scheme in ("http", "https"):
        endpoint = f"--endpoints={scheme}://{member['client_address']}"
        assert site.run_program_as(USER_ID, *query, endpoint, "--insecure-skip-tls-verify").returncode != 0
    result = site.run_program_as(
        0,
        *query,
        endpoint,
        f"--cacert={tls_directory}/authority.pem",
        f"--cert={tls_directory}/certificate.pem",
        f"--key={tls_directory}/key.pem",
    )
    assert "/fairfs/" in result.stdout, result.stderr


def test_missing_munge_is_reported_at_once(site: SharedCluster) -> None:
    config_path = site.directory / "no_munge.toml"
    config_path.write_text(site.config_path.read_text().replace("munge.socket", "missing.socket"))
    assert_refused(site.run_as(USER_ID, "ls", "/", "--config", config_path), "missing.socket")


@pytest.mark.parametrize("clock_offset", ["+2h", "-2h"])
def test_user_authenticates_from_a_host_with_a_wrong_clock(site: SharedCluster, clock_offset: str) -> None:
    config_path = site.directory / "skewed.toml"
    config_path.write_text(site.config_path.read_text().replace("munge.socket", f"{clock_offset}.socket"))
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    with run_munged(site.directory, clock_offset, {"LD_PRELOAD": str(library), "FAKETIME": clock_offset}):
        assert_succeeded(site.run_as(USER_ID, "mkdir", f"/skew{clock_offset}", "--config", config_path))
    assert f"uid: {USER_ID}" in site.run("stat", f"/skew{clock_offset}").stdout


def test_daemon_needs_key_and_key_is_never_replaced(site: SharedCluster, tmp_path: Path) -> None:
    config_path = Path(shutil.copy(site.config_path, tmp_path))
    assert_refused(
        run_fairfs("daemon", "storage", "--index", 0, "--config", config_path, check=False),
        "fairfs key generate",
    )
    run_fairfs("key", "generate", "--config", config_path)
    assert (tmp_path / "cluster.key").stat().st_mode & 0o777 == 0o600
    assert_refused(run_fairfs("key", "generate", "--config", config_path, check=False), "exists")

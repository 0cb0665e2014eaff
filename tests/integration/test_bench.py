"""fairfs bench. These tests check what is issued and recorded, never how fast."""
import csv
import json
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import BINARY, REPOSITORY, list_processes, run_fairfs, wait_until

HEADER = """
name = "test"
duration_s = 3
[cluster]
servers = 3
disk = { bandwidth_mib_s = 32, seek_ms = 1, flush_ms = 1 }
"""


def format_job(name, operation, pattern, **keys):
    keys = {
        "name": name,
        "operation": operation,
        "pattern": pattern,
        "processes": 4,
        "request_size": "47008B",
        "file_size": "1MiB",
        **keys,
    }
    return "[[job]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def format_fault(at_s, action, server, extra=""):
    return f'[[fault]]\nat_s = {at_s}\naction = "{action}"\nserver = {json.dumps(server)}\n{extra}\n'


WRITER = format_job("writer", "write", "interleaved")
MIXED = format_job("mixed", "mixed", "zipf")


def write_workload(directory, *sections):
    path = directory / "workload.toml"
    path.write_text(HEADER + "".join(sections))
    return path


def read_trace(directory, job=None):
    with (directory / "trace.csv").open(newline="") as trace:
        return [row for row in csv.DictReader(trace) if job in (None, row["job"])]


def read_jobs(directory):
    return {job["name"]: job for job in json.loads((directory / "report.json").read_text())["jobs"]}


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory):
    """The output of one run that has every kind of job."""
    directory = tmp_path_factory.mktemp("bench")
    workload = write_workload(
        directory,
        WRITER,
        MIXED,
        format_job('a, "b"', "write", "segmented", files="per_process", queue_depth=2, stripe_count=1),
        format_job("barrier", "write", "interleaved", barrier_every=2),
        format_job(
            "overwriter", "write", "random", request_size="128KiB", stripe_unit="64KiB", servers=[0, 2]
        ),
        format_job("open", "read", "random", rate_per_s=50, count=2),
        format_job("bursty", "read", "segmented", start_s=0.5, on_s=0.5, off_s=1, think_ms=5),
        'prepare = { pattern = "random", processes = 3, request_size = 30000, think_ms = 1 }\n',
    )
    run_fairfs("bench", "run", workload, "--output", directory, "--disk-dir", directory)
    return directory


def test_every_job_runs_and_is_verified(output_directory):
    rows, jobs = read_trace(output_directory), read_jobs(output_directory)
    assert {row["status"] for row in rows} == {"ok"}
    assert Counter(row["job"] for row in rows) == {name: job["requests"]["ok"] for name, job in jobs.items()}
    assert all(jobs[name]["totals"]["sample_count"] > 0 for name in ["writer", 'a, "b"', "overwriter"])
    assert {row["operation"] for row in read_trace(output_directory, "mixed")} == {"read", "write"}


def test_interleaved_offsets_follow_the_definition(output_directory):
    offsets = [int(row["offset"]) for row in read_trace(output_directory, "writer") if row["process"] == "1"]
    assert offsets == [(index % 6 * 4 + 1) * 47008 for index in range(len(offsets))]


def test_barrier_separates_rounds(output_directory):
    rounds, step_counts = {}, Counter()
    for row in read_trace(output_directory, "barrier"):
        step = int(row["offset"]) // 47008 // 4
        step_counts[row["process"]] += step == 0
        rounds.setdefault((step_counts[row["process"]], step // 2), []).append(row)
    ordered = [rounds[key] for key in sorted(rounds)]
    assert len(ordered) > 1
    for earlier, later in zip(ordered, ordered[1:]):
        assert max(int(row["end_us"]) for row in earlier) <= min(int(row["start_us"]) for row in later)


def test_open_loop_job_has_its_arrival_rate(output_directory):
    job = read_jobs(output_directory)["open-1"]
    assert 110 < job["requests"]["ok"] + job["totals"]["unissued_count"] < 190


def test_stretch_is_reported_for_striped_operations(output_directory):
    jobs = read_jobs(output_directory)
    overwriter = jobs["overwriter"]  # Each request has two fragments.
    assert overwriter["totals"]["striped_operation_count"] == overwriter["requests"]["ok"]
    assert 1 <= overwriter["stretch"] < 2


def test_run_leaves_only_results(output_directory):
    assert not list_processes(f"{output_directory}/")
    assert {path.name for path in output_directory.iterdir()} == {
        "workload.toml",
        "trace.csv",
        "report.json",
        "report.html",
        "logs",
    }


def test_files_that_complete_out_of_order_are_verified_before_deletion(tmp_path):
    # Each request is a whole file, so later files overtake those on the paused server.
    job = format_job("small", "write", "segmented", files="per_process", queue_depth=8, file_size="47008B")
    workload = write_workload(tmp_path, job, format_fault(0.5, "pause", 1), format_fault(1, "resume", 1))
    run_fairfs("bench", "run", workload, "--output", tmp_path, "--disk-dir", tmp_path)
    assert read_jobs(tmp_path)["small"]["totals"]["sample_count"] > 0


def test_faults_cause_no_wrong_answer(tmp_path):
    workload = write_workload(
        tmp_path,
        WRITER,
        MIXED,
        format_fault(0.5, "slow_disk", 0, "factor = 2"),
        format_fault(1, "pause", 1),
        format_fault(1.5, "resume", 1),
        format_fault(2, "power_loss", "all"),
        format_fault(2.5, "restart", "all"),
    )
    result = run_fairfs("bench", "run", workload, "-o", tmp_path, "--disk-dir", tmp_path)
    assert "power_loss of all servers" in result.stderr
    rows = read_trace(tmp_path)
    assert {row["status"] for row in rows} == {"ok"}
    assert any(int(row["end_us"]) > 2_500_000 for row in rows)


def test_fault_of_leader_kills_only_that_metadata_server(tmp_path):
    workload = write_workload(tmp_path, WRITER, format_fault(0.5, "kill", "leader"))
    result = run_fairfs("bench", "run", workload, "-o", tmp_path, "--disk-dir", tmp_path)
    assert "kill of the metadata leader" in result.stderr
    assert {row["status"] for row in read_trace(tmp_path)} == {"ok"}
    assert sum("is the leader from" in path.read_text() for path in tmp_path.glob("logs/metadata-*.log")) >= 2


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_run_cleans_up(tmp_path, signal_number):
    command = [
        BINARY,
        "bench",
        "run",
        write_workload(tmp_path, WRITER),
        "-o",
        tmp_path,
        "--disk-dir",
        tmp_path,
        "--set",
        "duration_s=200",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as benchmark:
        assert any(line.startswith("Running") for line in benchmark.stderr)
        benchmark.send_signal(signal_number)
        assert benchmark.wait() == -signal_number
    wait_until(lambda: not list_processes(f"{tmp_path}/"))
    assert {path.name for path in tmp_path.iterdir()} == {"workload.toml", "logs"}


def test_existing_cluster_is_left_empty(cluster, tmp_path):
    workload = write_workload(tmp_path, format_job("writer", "write", "interleaved", think_ms=10))
    run_fairfs("bench", "run", workload, "-o", tmp_path, "--cluster", cluster.config_path)
    assert read_trace(tmp_path)
    assert "fairfs-bench" not in cluster.run("ls", "/").stdout


def test_workers_share_files_and_merge(cluster, tmp_path):
    workload = write_workload(
        tmp_path,
        format_job("writer", "write", "interleaved", think_ms=10, stripe_unit="64KiB"),
        format_job("reader", "read", "random", rate_per_s=100, request_size="4KiB"),
    )
    arguments = [workload, "--cluster", cluster.config_path]
    run_fairfs("bench", "prepare", *arguments)
    start_time = time.time() + 5
    directories = [tmp_path / f"worker-{index}" for index in range(3)]

    def run_worker(index):
        run_fairfs(
            "bench",
            "run",
            *arguments,
            "-o",
            directories[index],
            "--worker",
            f"{index}/3",
            "--start-time",
            start_time,
        )

    with ThreadPoolExecutor() as pool:
        list(pool.map(run_worker, range(3)))
    assert (
        "pass each worker"
        in run_fairfs("bench", "merge", workload, *directories[:2], "-o", tmp_path, check=False).stderr
    )
    run_fairfs("bench", "merge", workload, *directories, "-o", tmp_path)
    assert len(read_trace(tmp_path)) == sum(len(read_trace(directory)) for directory in directories)
    assert {row["process"] for row in read_trace(tmp_path, "writer")} == {"0", "1", "2", "3"}
    stretches = [read_jobs(directory)["writer"]["stretch"] for directory in directories]
    assert 1 <= min(stretches) <= read_jobs(tmp_path)["writer"]["stretch"] <= max(stretches)
    assert read_jobs(tmp_path)["reader"]["stretch"] is None
    run_fairfs("bench", "clean", *arguments)
    assert "fairfs-bench" not in cluster.run("ls", "/").stdout


def test_wrong_data_is_reported_as_mismatch(cluster, tmp_path):
    workload = write_workload(tmp_path, format_job("reader", "read", "random", rate_per_s=20))
    arguments = [workload, "--cluster", cluster.config_path, "--set", "name=mismatch"]
    run_fairfs("bench", "prepare", *arguments)
    directory = next(word for word in cluster.run("ls", "/").stdout.split() if "fairfs-bench" in word)
    (tmp_path / "zeros").write_bytes(bytes(1 << 20))
    cluster.run("put", tmp_path / "zeros", f"/{directory}/job-0/input-0-0")
    result = run_fairfs(
        "bench",
        "run",
        *arguments,
        "-o",
        tmp_path,
        "--worker",
        "0/1",
        "--start-time",
        time.time() + 3,
        check=False,
    )
    run_fairfs("bench", "clean", *arguments)
    assert result.returncode == 1
    assert {row["status"] for row in read_trace(tmp_path)} == {"mismatch"}


@pytest.mark.parametrize(
    "setting, expected",
    [
        ("job.0.procsses=2", "job[0].procsses = 2: unknown key"),
        ("job.0.weight=0", "job[0].weight = 0: expected an unquoted number"),
        ("job.0.request_size=64 KB/s", 'job[0].request_size = "64 KB/s"'),
        ("job.0.servers=[0, 3]", "job[0].servers = [ 0, 3 ]"),
        ("job.0.processes=1000", "fewer requests than the job's 1000 processes"),
        ("job.0.start_s=3", "job[0].start_s = 3"),
        ("job.1.name=writer", "another job is also called writer"),
        ("job.2.weight=1", "job.2.weight=1"),
        ("cluster.policy=lottery", 'cluster.policy = "lottery"'),
        ("job.1.file_size=500TiB", "the disks of workload test need"),
    ],
)
def test_bad_workload_is_refused(tmp_path, setting, expected):
    workload = write_workload(tmp_path, WRITER, MIXED)
    result = run_fairfs("bench", "run", workload, "-o", tmp_path, "--set", setting, check=False)
    assert result.returncode == 1 and expected in result.stderr


@pytest.mark.parametrize("path", sorted(REPOSITORY.glob("workloads/**/*.toml")), ids=lambda path: path.stem)
def test_example_workload_is_valid(path):
    assert run_fairfs("bench", "check", path).stdout.startswith(path.stem)


def test_jobs_run_on_mounts_under_their_names(tmp_path):
    narrow_reader = format_job("reader", "read", "random", servers=[0, 1], rate_per_s=50)
    workload = write_workload(tmp_path, WRITER, MIXED, narrow_reader)
    output = tmp_path / "output"
    run_fairfs("bench", "run", workload, "--output", output, "--mounts", 2)
    for name in "writer", "mixed", "reader":
        assert {row["status"] for row in read_trace(output, name)} == {"ok"}
        assert f'"{name}"' in (output / "report.html").read_text()
    assert str(output) not in open("/proc/mounts").read()
    assert not list_processes(output)

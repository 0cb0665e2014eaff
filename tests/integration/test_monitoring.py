"""fairfs status, df, top and monitor."""
import contextlib
import json
import os
import pwd
import signal
import socket
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import wait_until
from load_support import run_verified_load
from monitor_support import fetch_text, run_monitor

HOSTILE_JOB = '</script><b id="injected">'


@pytest.fixture
def monitor_url(cluster):
    with run_monitor(cluster) as (url, _):
        yield url


@contextlib.contextmanager
def repeat_in_background(action):
    stop = threading.Event()

    def repeat_action():
        while not stop.is_set():
            action()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_action)
        try:
            yield
        finally:
            stop.set()
            future.result()


def test_status_names_dead_server_and_recovers(start_cluster):
    cluster = start_cluster("--servers", 3)
    release = cluster.run("--version").stdout.split()[-1]
    summary = cluster.run("status").stdout
    assert "healthy" in summary and summary.split()[-2:] == ["release", release]
    cluster.control("kill", "--server", 1)
    status = json.loads(cluster.run("status", "--json").stdout)
    assert status["health"] == "degraded" and "storage server 1 does not answer" in status["problems"][0]
    assert status["releases"] == {release: {"metadata": [0, 1, 2], "storage": [0, 2]}}
    cluster.control("restart", "--server", 1)
    cluster.run("status", "--wait", 60)
    cluster.control("kill", "--server", "all")
    result = cluster.run("status", check=False)
    assert result.returncode == 1 and "no metadata leader answers" in result.stdout


def test_df_counts_stored_bytes(cluster, tmp_path):
    def get_free_bytes():
        return json.loads(cluster.run("df", "--json").stdout)["usage"]["free_bytes"]

    free_bytes = get_free_bytes()
    (tmp_path / "f").write_bytes(os.urandom(20 << 20))
    cluster.run("put", tmp_path / "f", "/f")
    wait_until(lambda: 20 << 20 <= free_bytes - get_free_bytes() < 22 << 20)
    assert len(cluster.run("df").stdout.splitlines()) == 6


def test_top_shows_weight_and_bandwidth(cluster, tmp_path):
    cluster.run("job", "set", "ocean", "--weight", 8)
    with run_verified_load(cluster, tmp_path, job="ocean"):
        jobs = json.loads(cluster.run("top", "--json", "--interval", 3).stdout)["jobs"]
        assert "ocean" in cluster.run("top", "--interval", 3).stdout
    job = next(job for job in jobs if job["name"] == "ocean")
    assert job["weight"] == 8 and job["bytes_per_s"] > 0 and job["p99_ms"] > 0
    assert job["user"] == pwd.getpwuid(os.geteuid()).pw_name and job["node_count"] == 1
    assert job["metadata_requests_per_s"] > 0


def test_top_names_the_busiest_client_and_file(cluster):
    cluster.run("mkdir", "/sources")
    with (
        cluster.connect_client(job="ocean") as client,
        client.open("/sources/hot\x1b", "wb") as hot_file,
        client.open("/sources/cold", "wb") as cold_file,
    ):

        def write_files():
            hot_file.write_at(0, bytes(1 << 20))
            cold_file.write_at(0, bytes(4096))

        def get_sources():
            return json.loads(cluster.run("top", "--sources", "--json").stdout)

        with repeat_in_background(write_files):
            wait_until(lambda: any(f":{os.getpid()} " in row["name"] for row in get_sources()["clients"]))
            sources = get_sources()
            text = cluster.run("top", "--sources").stdout
    assert [row["name"] for row in sources["files"][:2]] == ["/sources/hot\\x1b", "/sources/cold"]
    assert sources["files"][0]["job"] == "ocean" and sources["silent_shard_count"] == 0
    assert socket.gethostname() in text and "/sources/cold" in text


def test_metrics_treat_job_names_as_text(cluster, monitor_url, tmp_path):
    with run_verified_load(cluster, tmp_path, job=HOSTILE_JOB):
        wait_until(lambda: r'job_name="</script><b id=\"injected\">"' in fetch_text(monitor_url + "metrics"))
        subprocess.run(
            ["promtool", "check", "metrics"], input=fetch_text(monitor_url + "metrics"), text=True, check=True
        )
    wait_until(lambda: "job_name" not in fetch_text(monitor_url + "metrics"))


def test_names_are_escaped_once_in_every_output(cluster, monitor_url):
    names = {b"csi\xc2\x9b": r"csi\xc2\x9b", b"rtl\xe2\x80\xae": r"rtl\xe2\x80\xae"}
    names |= {b"bad\xfe": r"bad\xfe", b"bad\xff": r"bad\xff"}
    for raw_name, expected in names.items():
        cluster.run("mkdir", "/" + os.fsdecode(raw_name))
        assert expected in cluster.run("ls", "/").stdout.splitlines()
        error = cluster.run("ls", f"/{os.fsdecode(raw_name)}/\x1b", check=False).stderr
        assert rf"/{expected}/\x1b" in error and error.isascii() and "\x1b" not in error

    def send_requests():
        for raw_name in names:
            cluster.run("--job", os.fsdecode(raw_name), "ls", "/")

    with repeat_in_background(send_requests):
        wait_until(lambda: set(names.values()) <= set(cluster.run("top", "--interval", 2).stdout.split()))
        assert set(names.values()) <= set(cluster.run("job", "list").stdout.split())
        labels = [rf'fairfs_job_nodes{{job_name="bad\\x{byte}"}} 1' for byte in ("fe", "ff")]
        wait_until(lambda: set(labels) <= set(fetch_text(monitor_url + "metrics").splitlines()))


def test_idle_connections_do_not_delay_metrics(monitor_url):
    url = urllib.parse.urlsplit(monitor_url)
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection((url.hostname, url.port))) for _ in range(200)
        ]
        assert "fairfs_problems" in fetch_text(monitor_url + "metrics")
        # The reply did not wait for the timeout of the oldest connection, which is still open.
        connections[0].sendall(b"GET /missing HTTP/1.0\r\n\r\n")
        assert b" 404 " in connections[0].recv(1024)


def test_monitor_reports_etcd_failure_in_the_next_samples(start_cluster):
    cluster = start_cluster("--servers", 3)
    with run_monitor(cluster) as (url, _):
        os.kill(cluster.get_pid("etcd-0"), signal.SIGKILL)
        wait_until(lambda: "etcd member 0" in fetch_text(url + "history/60.json"), timeout_s=20)


def test_each_alert_fires_only_when_its_promise_is_broken():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)

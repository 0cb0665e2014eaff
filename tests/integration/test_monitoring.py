"""fairfs status, df, top and monitor."""
import json
import os
import shutil
import subprocess
import urllib.request
from pathlib import Path

import pytest
from conftest import BINARY, find_free_port, wait_until
from load_support import run_verified_load

HOSTILE_JOB = '</script><b id="injected">'


@pytest.fixture
def monitor_url(cluster):
    host = cluster.load_config()["storage"][0]["host"]
    address = f"{host}:{find_free_port(host)}"
    with subprocess.Popen(
        [BINARY, "monitor", "--listen", address], env=cluster.environment, stdout=subprocess.PIPE
    ) as monitor:
        monitor.stdout.readline()
        yield f"http://{address}/"
        monitor.kill()


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


def test_status_names_dead_server_and_recovers(start_cluster):
    cluster = start_cluster("--servers", 3)
    assert "healthy" in cluster.run("status").stdout
    cluster.control("kill", "--server", 1)
    status = json.loads(cluster.run("status", "--json").stdout)
    assert status["health"] == "degraded" and "storage server 1 does not answer" in status["problems"][0]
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


def test_metrics_and_page_treat_job_names_as_text(cluster, monitor_url, tmp_path):
    with run_verified_load(cluster, tmp_path, job=HOSTILE_JOB):
        wait_until(lambda: r'job_name="</script><b id=\"injected\">"' in fetch_text(monitor_url + "metrics"))
        subprocess.run(
            ["promtool", "check", "metrics"], input=fetch_text(monitor_url + "metrics"), text=True, check=True
        )
        page = subprocess.run(
            [
                shutil.which("chromium"),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-sync",
                "--disable-background-networking",
                "--disable-component-update",
                f"--user-data-dir={tmp_path}/browser",
                *(["--no-sandbox"] if os.geteuid() == 0 else []),
                "--dump-dom",
                monitor_url,
            ],
            capture_output=True,
            text=True,
            timeout=120,
            check=True,
        ).stdout
    assert 'class="healthy"' in page and "&lt;/script&gt;&lt;b" in page and '<b id="injected">' not in page
    assert 'title="server 3:' in page
    wait_until(lambda: "job_name" not in fetch_text(monitor_url + "metrics"))


def test_each_alert_fires_only_when_its_promise_is_broken():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)

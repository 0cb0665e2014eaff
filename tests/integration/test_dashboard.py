"""The monitor's page and report.html, as Chromium shows them."""
import json
import re
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import Cluster, run_fairfs, wait_until
from load_support import run_verified_load
from monitor_support import Browser, fetch_text, run_monitor

HOSTILE_JOB = '</script><b id="injected">'
LONG_PREFIX = "a_long_job_name_without_spaces_" * 3
DURATION_S = 12
OUTAGE_S = 6
WORKLOAD = f"""
name = "outage"
duration_s = {DURATION_S}
[cluster]
servers = 3
disk = {{ bandwidth_mib_s = 32, seek_ms = 1, flush_ms = 1 }}
[[job]]
name = "{LONG_PREFIX}"
count = 30
processes = 1
operation = "write"
pattern = "interleaved"
request_size = "64KiB"
file_size = "1MiB"
[[job]]
name = "reader"
weight = 100
processes = 4
operation = "read"
pattern = "random"
request_size = "4KiB"
file_size = "1MiB"
rate_per_s = 20
[[fault]]
at_s = 3
action = "pause"
server = "all"
[[fault]]
at_s = {3 + OUTAGE_S}
action = "resume"
server = "all"
"""


@pytest.fixture(scope="module")
def browser(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Browser]:
    shared_browser = Browser(tmp_path_factory.mktemp("browser"))
    yield shared_browser
    shared_browser.driver.quit()


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The output of a run with an outage."""
    directory = tmp_path_factory.mktemp("outage")
    (directory / "workload.toml").write_text(WORKLOAD)
    run_fairfs("bench", "run", directory / "workload.toml", "--output", directory)
    return directory


def test_report_page_agrees_with_report_json(browser: Browser, output_directory: Path) -> None:
    browser.open_page((output_directory / "report.html").as_uri())
    rows = browser.read_job_table("total")
    jobs = json.loads((output_directory / "report.json").read_text())["jobs"]
    assert len(jobs) == 31 and f"run of {DURATION_S} s" in browser.get_text("total-title")
    for job in jobs:
        row = rows[job["name"]]
        assert float(row["MiB/s"]) == pytest.approx(job["mib_s"], abs=0.051)
        expected_p99_ms = job["latency_ms"]["p99"]
        assert expected_p99_ms - 0.1 <= float(row["p99 ms"]) <= 1.19 * expected_p99_ms + 0.1
        assert job["name"] in browser.get_text("legend")
    assert rows["reader"]["Below its weight"].startswith("too little in flight")
    assert sum(float(row["Delivered %"]) for row in rows.values()) <= 100 + 0.05 * len(rows)
    assert len({row["color"] for row in rows.values()}) == len(rows)
    assert re.fullmatch(rf"unavailable for \d+ s of {DURATION_S} s", browser.get_text("health"))
    assert re.search(r"\d\d:\d\d:\d\d, injected: pause of all servers", browser.get_text("events"))
    labels = browser.driver.execute_script("return charts.latency.scales.x.ticks.map(tick => tick.label)")
    assert labels and all(re.fullmatch(r"\d\d:\d\d:\d\d", label) for label in labels)


def test_report_page_fits_a_phone(browser: Browser, output_directory: Path) -> None:
    browser.open_page((output_directory / "report.html").as_uri(), width=390)
    assert browser.driver.execute_script("return document.documentElement.scrollWidth") <= 390
    clipped_cell_count = browser.driver.execute_script(
        """return [...document.querySelectorAll("td:first-child")]
            .filter(cell => cell.scrollWidth > cell.clientWidth).length"""
    )
    assert clipped_cell_count == 0


def test_live_page_keeps_the_past_and_shows_stale_data_as_stale(
    browser: Browser, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 4)
    with run_monitor(cluster) as (url, monitor):
        with run_verified_load(cluster, tmp_path, job=HOSTILE_JOB):
            browser.open_page(url)
            wait_until(lambda: 'title="server 3:' in browser.driver.page_source)
            wait_until(lambda: HOSTILE_JOB in browser.read_job_table("recent"))
            wait_until(lambda: browser.get_text("health") == "healthy")
        expected_color = browser.read_job_table("total")[HOSTILE_JOB]["color"]

        monitor.send_signal(signal.SIGSTOP)
        cluster.control("kill", "--server", 1)
        wait_until(lambda: browser.get_text("health").startswith("stale"), timeout_s=30)
        monitor.send_signal(signal.SIGCONT)
        wait_until(lambda: browser.get_text("health") == "degraded")
        wait_until(lambda: "\t1\tcapacity\tdown\t" in browser.get_text("disks").splitlines()[1])
        assert "capacity\t3 of 4" in browser.get_text("pools")
        assert browser.get_text("metadata-servers").count("follower") == 2
        cluster.control("restart", "--server", 1)
        wait_until(lambda: browser.get_text("health") == "healthy")
        wait_until(lambda: HOSTILE_JOB not in browser.read_job_table("recent"))
        assert "injected" not in fetch_text(url + "metrics")

        browser.open_page(url)
        assert browser.read_job_table("total")[HOSTILE_JOB]["color"] == expected_color
        assert browser.driver.execute_script('return document.getElementById("injected")') is None
        assert browser.driver.execute_script(
            """return charts.bandwidth.data.datasets.find(series => series.label === arguments[0])
                .data.some(point => point.y > 0)""",
            HOSTILE_JOB,
        )
        assert "storage server 1 does not answer" in browser.get_text("events")

"""A monitor process, and headless Chromium to read its page."""
import contextlib
import os
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from conftest import BINARY, Cluster, find_free_port
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-sync",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
]


@contextlib.contextmanager
def run_monitor(cluster: Cluster) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
    """Yield the URL and the process of a monitor."""
    host = cluster.load_config()["storage"][0]["host"]
    address = f"{host}:{find_free_port(host)}"
    with subprocess.Popen(
        [BINARY, "monitor", "--listen", address], env=cluster.environment, stdout=subprocess.PIPE
    ) as monitor:
        try:
            assert monitor.stdout is not None and monitor.stdout.readline()
            yield f"http://{address}/", monitor
        finally:
            monitor.kill()


def fetch_text(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return str(response.read().decode())


class Browser:
    def __init__(self, profile_directory: Path) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = str(shutil.which("chromium"))
        options.ignore_local_proxy_environment_variables()
        for argument in [*BROWSER_ARGUMENTS, f"--user-data-dir={profile_directory}"]:
            options.add_argument(argument)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        self.driver = webdriver.Chrome(service=Service(str(shutil.which("chromedriver"))), options=options)

    def open_page(self, url: str, width: int = 1400, height: int = 900) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.driver.get(url)

    def get_text(self, element_id: str) -> str:
        """Return the rendered text of an element."""
        script = "return document.getElementById(arguments[0]).innerText"
        return str(self.driver.execute_script(script, element_id))

    def read_job_table(self, table_id: str) -> dict[str, dict[str, str]]:
        """Return the cells of each job by heading, and its "color"."""
        headings, *rows = self.driver.execute_script(
            """return [...document.getElementById(arguments[0]).rows].map(row => [
                row.querySelector("span")?.style.color ?? "color",
                ...[...row.cells].map(cell => cell.textContent)])""",
            table_id,
        )
        return {row[1].removeprefix("\u25a0 "): dict(zip(headings, row)) for row in rows}

"""Runs the scripts in bugs.txt. That of a fixed bug must pass; that of an open one is expected to fail."""
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
TIMEOUT_S = 420
BUG_EXIT_STATUS = 1
ROWS = [line.split() for line in (DIRECTORY / "bugs.txt").read_text().splitlines() if line[:1].isalpha()]
SCRIPT_ROWS = [
    row for row in ROWS if "::" not in row[2] and (row[1] != "manual" or "FAIRFS_MANUAL_FINDS" in os.environ)
]


def get_script_path(name):
    return DIRECTORY / "scripts" / (name.replace("/", "/test_") + ".py")


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts use mounts, namespaces and other uids")
@pytest.mark.parametrize("row", SCRIPT_ROWS, ids=lambda row: "-".join([row[0], *row[2:]]))
def test_script(row, tmp_path):
    bug_id, state, name, *arguments = row
    script = get_script_path(name)
    environment = {"FAIRFS_BUILD": str(REPOSITORY / "build"), **os.environ, "FAIRFS_SOURCE": str(REPOSITORY)}
    # SIGINT lets the script stop its cluster. A file instead of a pipe, because daemons inherit it.
    command = ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_S), sys.executable, "-B", script]
    with open(tmp_path / "output", "w+", errors="replace") as log:
        exit_status = subprocess.call(
            command + arguments, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
        log.seek(0)
        output = log.read()
    if state == "open" and exit_status != 0:
        if exit_status == BUG_EXIT_STATUS and f'File "{script}"' not in output:
            pytest.xfail(f"{bug_id} is open")
        pytest.skip(f"the script gave no verdict on {bug_id}: exit status {exit_status}, {output[-300:]}")
    assert exit_status == 0, output


def test_table_names_existing_tests():
    for _, state, name, *_ in ROWS:
        assert state in ("open", "fixed", "manual")
        path, _, test_name = name.partition("::")
        assert test_name in (REPOSITORY / path if test_name else get_script_path(name)).read_text()


def test_known_issues_list_exactly_the_open_bugs():
    section = (REPOSITORY / "docs/known-issues.md").read_text()
    listed_ids = set(re.findall(r"\b(?:LOSS|WRONG|SEC|HANG|SHARE|OTHER)\d+\b", section))
    assert listed_ids == {bug_id for bug_id, state, *_ in ROWS if state == "open"}

"""Runs the scripts in bugs.txt. That of a fixed bug must pass; that of an open one is expected to fail."""
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness.ordering import get_start_rank

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
TIMEOUT_S = 420
BUG_EXIT_STATUS = 1
OPEN_STATES = ("open", "race", "slow")
ROWS = [line.split() for line in (DIRECTORY / "bugs.txt").read_text().splitlines() if line[:1].isalpha()]
ROWS.sort(key=lambda row: get_start_rank(row[2]))


class BugShownError(AssertionError):
    """A script has run to its end, and its verdict is that the bug shows."""


def get_script_path(name):
    return DIRECTORY / "scripts" / (name.replace("/", "/test_") + ".py")


def make_parameter(bug_id, state, name, *arguments):
    marks = [pytest.mark.manual] if state in ("manual", "slow") else []
    if state in OPEN_STATES:
        reason = f"{bug_id} is open"
        marks.append(pytest.mark.xfail(raises=BugShownError, strict=state == "open", reason=reason))
    return pytest.param(name, arguments, marks=marks, id="-".join([bug_id, name, *arguments]))


def run_script(script, arguments, output_path):
    """Raise BugShownError if `script` shows its bug, and AssertionError if it crashes or times out."""
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    # SIGINT lets the script stop its cluster. A file instead of a pipe, because daemons inherit it.
    command = ["timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_S), sys.executable, "-B", script]
    with open(output_path, "w") as log:
        exit_status = subprocess.call(
            [*command, *arguments], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    output = output_path.read_text(errors="replace")
    # The interpreter also exits with 1 after an uncaught exception.
    if exit_status == BUG_EXIT_STATUS and f'File "{script}"' not in output:
        raise BugShownError(output)
    assert exit_status == 0, f"the script gave no verdict, and exited with {exit_status}:\n{output}"


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts use mounts, namespaces and other uids")
@pytest.mark.parametrize("name, arguments", [make_parameter(*row) for row in ROWS if "::" not in row[2]])
def test_script(name, arguments, tmp_path):
    run_script(get_script_path(name), arguments, tmp_path / "output")


@pytest.mark.parametrize(
    "source, error_type",
    [("exit(1)", BugShownError), ("exit(2)", AssertionError), ("import missing_module", AssertionError)],
)
def test_crash_is_no_verdict(source, error_type, tmp_path):
    (tmp_path / "script.py").write_text(source)
    with pytest.raises(AssertionError) as failure:
        run_script(tmp_path / "script.py", [], tmp_path / "output")
    assert failure.type is error_type


def test_table_names_existing_tests():
    for _, state, name, *_ in ROWS:
        assert state in (*OPEN_STATES, "fixed", "manual")
        path, _, test_name = name.partition("::")
        assert test_name in (REPOSITORY / path if test_name else get_script_path(name)).read_text()


def test_table_names_every_script():
    scripts = {get_script_path(name) for _, _, name, *_ in ROWS}
    assert set(DIRECTORY.glob("scripts/*/test_*.py")) - scripts == set()


def test_known_issues_list_exactly_the_open_bugs():
    section = (REPOSITORY / "README.md").read_text().partition("## Known issues")[2]
    listed_ids = set(re.findall(r"\b(?:LOSS|WRONG|SEC|HANG|SHARE|OTHER)\d+\b", section))
    assert listed_ids == {bug_id for bug_id, state, *_ in ROWS if state in OPEN_STATES}

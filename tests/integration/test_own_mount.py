"""The mount of a user other than root, in a private mount namespace."""
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from conftest import REPOSITORY, KnownBugError, check_result

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creates a mount namespace")

PROGRAM = """
import os
from harness.local_cluster import SharedCluster
from harness.users import ALICE_UID, call_as, enter_mount_namespace, make_home

def run_scenario(own_home, shared_home):
{body}

enter_mount_namespace()
with SharedCluster() as site:
    home = make_home(site.mount(), "home", ALICE_UID)
    make_home(site.local_directory, "work", ALICE_UID)
    root = site.mount_as(ALICE_UID, "local/work/mount")
    site.mount_points.append(site.local_directory / "renamed/mount")
{setup}
    print(call_as(ALICE_UID, run_scenario, root / "home", home))
"""


def run_as_mount_owner(body: str, tmp_path: Path, setup: str = "") -> str:
    """Return the result or errno of `body`, whose parameters are one directory in two mounts."""
    script_path = tmp_path / "scenario.py"
    body, setup = (textwrap.indent(textwrap.dedent(text), "    ") for text in (body, setup))
    script_path.write_text(PROGRAM.format(body=body, setup=setup))
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    return subprocess.check_output(
        [sys.executable, script_path], env=environment, text=True, timeout=300
    ).strip()


def test_open_file_grows_after_rename_of_parent_of_mount_point(tmp_path: Path) -> None:
    body = """
        (own_home / "f").write_bytes(bytes(1 << 20))
        with open(own_home / "f", "rb", 0) as reader:
            own_home.parents[1].rename(own_home.parents[2] / "renamed")
            with open(shared_home / "f", "ab") as writer:
                writer.write(bytes(1 << 20))
            output, offset = os.memfd_create("output"), 0
            while count := os.sendfile(output, reader.fileno(), offset, 4 << 20):
                offset += count
            return offset"""
    assert run_as_mount_owner(body, tmp_path) == str(2 << 20)


@pytest.mark.parametrize("is_traceable", [True, False])
def test_link_does_not_wait_for_agent(tmp_path: Path, is_traceable: bool) -> None:
    body = f"""
        import signal, subprocess, sys, time
        source = "import ctypes, os; ctypes.CDLL(None).prctl(4, {is_traceable}); os.link('f', 'link')"
        from harness.processes import find_mount_processes
        _, agent_pid = find_mount_processes(own_home.parent)
        with open(own_home / "f", "w+b", 0) as file:
            os.kill(agent_pid, signal.SIGSTOP)
            try:
                truncation = subprocess.Popen(["truncate", "--size=4096", shared_home / "f"])
                time.sleep(0.3)
                subprocess.Popen([sys.executable, "-Ic", source], cwd=own_home).wait(20)
            finally:
                os.kill(agent_pid, signal.SIGCONT)
            truncation.wait()
            size = os.sendfile(os.memfd_create("output"), file.fileno(), 0, 8192)
            return os.fstat(file.fileno()).st_nlink, size"""
    assert run_as_mount_owner(body, tmp_path).strip("[]()") == "2, 4096"


@pytest.mark.xfail(
    raises=KnownBugError, strict=False, reason="WRONG15: the mount cannot read the paths of the rename"
)
def test_untraceable_rename_of_two_moved_directories(tmp_path: Path) -> None:
    body = """
        import ctypes
        for name in ("old/source/entry", "old/target", "first", "second"):
            (own_home / name).mkdir(parents=True)
        os.rename(shared_home / "old/source", shared_home / "first/source")
        os.rename(shared_home / "old/target", shared_home / "second/target")
        ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # PR_SET_DUMPABLE
        os.rename(own_home / "first/source", own_home / "second/target")
        return os.listdir(own_home / "second/target")"""
    outcome = run_as_mount_owner(body, tmp_path)
    check_result(outcome, "['entry']", is_known_bug=outcome == "ESTALE")


@pytest.mark.xfail(
    raises=KnownBugError, strict=False, reason="WRONG27: the agent may not open the caller's descriptor"
)
def test_untraceable_sendfile_succeeds_in_covered_mount(tmp_path: Path) -> None:
    setup = """
        import subprocess
        covered_root = os.open(root, os.O_PATH)
        subprocess.run(["mount", "--no-canonicalize", "-t", "tmpfs", "cover", root], check=True)"""
    body = """
        import ctypes
        ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)  # PR_SET_DUMPABLE
        (shared_home / "f").write_bytes(bytes(1 << 20))
        descriptor = os.open("home/f", os.O_RDONLY, dir_fd=covered_root)
        (shared_home / "f").write_bytes(bytes(1000))
        return os.sendfile(os.memfd_create("output"), descriptor, 0, 1 << 20)"""
    outcome = run_as_mount_owner(body, tmp_path, setup)
    check_result(outcome, "1000", is_known_bug=outcome == "EIO")


def test_open_directory_is_listed_after_chmod(tmp_path: Path) -> None:
    body = """
        (own_home / "entry").touch()
        descriptor = os.open(own_home, os.O_RDONLY)
        os.fchmod(descriptor, 0o300)
        return os.listdir(descriptor)"""
    assert run_as_mount_owner(body, tmp_path) == "['entry']"


@pytest.mark.xfail(strict=True, reason="OTHER3: without the cluster key, each listing needs read permission")
def test_open_directory_of_another_user_is_listed_after_chmod(tmp_path: Path) -> None:
    setup = """
        import subprocess
        (home / "foreign/entry").mkdir(parents=True)
        (home / "foreign").chmod(0o755)
        script = "until [ -e opened ]; do sleep 0.1; done; chmod 711 foreign"
        subprocess.Popen(["timeout", "60", "sh", "-c", script], cwd=home, stdout=subprocess.DEVNULL)"""
    body = """
        descriptor = os.open(own_home / "foreign", os.O_RDONLY)
        (own_home / "opened").touch()
        while os.fstat(descriptor).st_mode & 0o004:
            os.sched_yield()
        return os.listdir(descriptor)"""
    assert run_as_mount_owner(body, tmp_path, setup) == "['entry']"


def test_parent_follows_move_into_unreadable_directory(tmp_path: Path) -> None:
    setup = """
        (home / "inbox/marker").mkdir(parents=True)
        (home / "inbox").chmod(0o733)"""
    body = """
        (own_home / "job").mkdir()
        descriptor = os.open(own_home / "job", os.O_RDONLY)
        (shared_home / "job").rename(shared_home / "inbox/submitted")
        return os.access("../marker", os.F_OK, dir_fd=descriptor)"""
    assert run_as_mount_owner(body, tmp_path, setup) == "True"


def test_parent_follows_move_below_unreadable_directory(tmp_path: Path) -> None:
    setup = """
        make_home(make_home(home, "users", 0, 0o711), "alice", ALICE_UID)"""
    body = """
        own_home, shared_home = own_home / "users/alice", shared_home / "users/alice"
        (own_home / "old/run").mkdir(parents=True)
        (own_home / "new/marker").mkdir(parents=True)
        os.chdir(own_home / "old/run")
        (shared_home / "old/run").rename(shared_home / "new/run")
        return "marker" in os.listdir("..") and os.path.relpath(os.getcwd(), own_home)"""
    assert run_as_mount_owner(body, tmp_path, setup) == "new/run"


def test_working_directory_has_a_path_after_move_into_unreadable_directory(tmp_path: Path) -> None:
    setup = """
        (home / "inbox").mkdir()
        (home / "inbox").chmod(0o733)"""
    body = """
        (own_home / "job/output").mkdir(parents=True)
        os.chdir(own_home / "job")
        (shared_home / "job").rename(shared_home / "inbox/submitted")
        os.stat(".")
        assert os.listdir(os.getcwd()) == ["output"]
        os.stat(own_home / "inbox/submitted")
        return os.path.relpath(os.getcwd(), own_home)"""
    assert run_as_mount_owner(body, tmp_path, setup) == "inbox/submitted"


def test_former_parent_is_unreachable_after_move_into_private_directory(tmp_path: Path) -> None:
    setup = """
        import subprocess
        (home / "private").mkdir(0o700)
        script = "until [ -e opened ]; do sleep 0.1; done; mv job private; touch moved"
        subprocess.Popen(["timeout", "60", "sh", "-c", script], cwd=home, stdout=subprocess.DEVNULL)"""
    body = """
        (own_home / "job").mkdir()
        descriptor = os.open(own_home / "job", os.O_RDONLY)
        (own_home / "opened").touch()
        while not (own_home / "moved").exists():
            os.sched_yield()
        return os.access("../opened", os.F_OK, dir_fd=descriptor)"""
    assert run_as_mount_owner(body, tmp_path, setup) == "False"


@pytest.mark.parametrize("is_moved", [True, False])
def test_parent_follows_mode_of_private_directory(tmp_path: Path, is_moved: bool) -> None:
    """Without `is_moved`, the working directory is in `private` from the start, and must keep its path."""
    setup = f"""
        import subprocess
        (home / "private/marker").mkdir(parents=True)
        make_home(home if {is_moved} else home / "private", "job", ALICE_UID)
        script = ("until [ -e opened ]; do sleep 0.1; done; chmod 700 private; mv job private; touch moved;"
                  "until [ -e denied ]; do sleep 0.1; done; chmod 755 private; touch granted")
        subprocess.Popen(["timeout", "60", "sh", "-c", script], cwd=home, stdout=subprocess.DEVNULL)"""
    body = f"""
        from harness.users import get_outcome
        from harness.waiting import wait_until
        os.chdir(own_home / ("job" if {is_moved} else "private/job"))
        (own_home / "opened").touch()
        wait_until((own_home / "moved").exists)
        os.mkdir("output")
        outcomes = [os.listdir(), get_outcome(os.mkdir, "../result"), get_outcome(os.stat, "../..")]
        outcomes.append({is_moved} or os.getcwd() == str(own_home / "private/job"))
        (own_home / "denied").touch()
        wait_until((own_home / "granted").exists)
        return outcomes + [os.path.exists("../marker"), os.path.relpath(os.getcwd(), own_home)]"""
    expected = [["output"], "EACCES", "EACCES", True, True, "private/job"]
    assert run_as_mount_owner(body, tmp_path, setup) == str(expected)


def test_appenders_lock_the_same_range_from_the_end(tmp_path: Path) -> None:
    """The caller has changed its uid without an exec, so it is not dumpable."""
    body = """
        import fcntl
        descriptors = []
        for home in (own_home, shared_home):
            descriptors.append(os.open(home / "f", os.O_WRONLY | os.O_APPEND | os.O_CREAT))
            os.write(descriptors[-1], bytes(100))
        for descriptor in descriptors:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 50, 0, os.SEEK_END)
        return 'both locks were granted'"""
    assert run_as_mount_owner(body, tmp_path) == "EAGAIN"

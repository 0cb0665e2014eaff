"""Commands and daemons whose lifetime an ExitStack bounds."""
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path


def run_command(*arguments: object) -> str:
    """Return the standard output, or raise RuntimeError with all output."""
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout.strip()


def start_daemon(stack: ExitStack, log_path: Path, *arguments: object) -> subprocess.Popen:
    """Start a process that is killed when `stack` closes.

    Like a daemon of `fairfs cluster up`, it gets a session, because Linux shares the CPUs between sessions.
    """
    with log_path.open("a") as log:
        process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log, start_new_session=True)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout_s} s")
        time.sleep(0.2)


def drop_page_cache() -> None:
    run_command("sync")
    Path("/proc/sys/vm/drop_caches").write_text("3")

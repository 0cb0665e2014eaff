"""Runs, finds and pauses processes."""
import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NoReturn

from harness.waiting import poll_until

_fork_state = threading.local()


def exit_on_signal(*_: object) -> NoReturn:
    """A SIGTERM handler that unwinds the stack. Forked children get the default action instead."""
    sys.exit(2)


def _block_sigterm() -> None:
    # Python discards the signals that a child's handlers receive before os.fork() has returned.
    _fork_state.signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _restore_signal_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork_state.signal_mask)


def _reset_sigterm_handler() -> None:
    # A Python handler runs only between bytecodes. If its signal arrives just before a blocking call, it does
    # not run until that call returns, which for a worker in Pool.terminate() is never.
    if signal.getsignal(signal.SIGTERM) is exit_on_signal:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _restore_signal_mask()


os.register_at_fork(
    before=_block_sigterm, after_in_parent=_restore_signal_mask, after_in_child=_reset_sigterm_handler
)


def run_program(
    command: Iterable[object], timeout_s: float, check: bool = True, **options: Any
) -> subprocess.CompletedProcess[Any]:
    """Run `command` and capture its output. If `check` is set, a nonzero exit status is an AssertionError."""
    if options.get("text", True):
        options = {"text": True, "errors": "backslashreplace"} | options
    options = {"capture_output": True, "timeout": timeout_s} | options
    result = subprocess.run(list(map(str, command)), **options)
    if check and result.returncode != 0:
        raise AssertionError(
            f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return result


def _list_command_lines() -> Iterator[tuple[int, bytes]]:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            yield int(path.parent.name), path.read_bytes()
        except OSError:
            continue  # The process has exited.


def list_processes(text: object) -> list[int]:
    """Return the pids of the live processes whose command line contains `text`."""
    return [pid for pid, command_line in _list_command_lines() if str(text).encode() in command_line]


def find_mount_processes(mount_point: Path) -> tuple[int, int]:
    """Return the pids of the daemon whose arguments are `mount MOUNT_POINT`, and of its agent."""
    for pid, command_line in _list_command_lines():
        if command_line.split(b"\0")[1:3] == [b"mount", os.fsencode(mount_point)]:
            return pid, int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0])
    raise LookupError(f"no process serves {mount_point}")


def has_stopped_thread(pid: int) -> bool:
    try:
        return any("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has ended.
        return False


@contextlib.contextmanager
def pause_processes(*pids: int) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        # The other threads run until one has received the signal, which a thread in a FUSE call may never do.
        poll_until(lambda: all(map(has_stopped_thread, pids)), timeout_s=2, interval_s=0.001)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

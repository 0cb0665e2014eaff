"""The options and verdicts of a script in tests/finds, which exits with 1 if its bug shows.

Importing this module makes `import fairfs` work, and an uncaught exception exit with 2.
"""
import os
import random
import sys
import time
import traceback
from typing import Any, NoReturn

from harness.build import use_python_package

IS_CONTROL = "--control" in sys.argv
KIB, MIB = 1 << 10, 1 << 20
START_TIME = time.monotonic()


def _exit_after_exception(*exception: Any) -> None:
    traceback.print_exception(*exception)
    sys.stdout.flush()
    os._exit(2)  # Does not wait for threads that a fault has blocked.


sys.excepthook = _exit_after_exception
use_python_package()


def log_event(text: object) -> None:
    print(f"[{time.monotonic() - START_TIME:7.2f} s] {text}", flush=True)


def make_data(seed: Any, length: int) -> bytes:
    return random.Random(seed).randbytes(length)


def report_difference(name: str, expected: object, actual: object) -> bool:
    """Print both values, and return True if they differ."""
    is_different = expected != actual
    print(f"{'FAIL' if is_different else 'ok'} {name}\n  expected: {expected}\n  got: {actual}", flush=True)
    return is_different


def report_verdict(is_bug_shown: object) -> int:
    """Print the verdict, and return the script's exit status."""
    print("FAIL: the bug shows" if is_bug_shown else "PASS")
    return 1 if is_bug_shown else 0


def exit_with_verdict(is_bug_shown: object) -> NoReturn:
    sys.exit(report_verdict(is_bug_shown))


def exit_with_comparison(expected: object, actual: object, is_bug_shown: object) -> NoReturn:
    print(f"expected: {expected}\ngot: {actual}")
    exit_with_verdict(is_bug_shown)

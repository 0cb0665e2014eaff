"""Polls a condition."""
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def poll_until(condition: Callable[[], T], timeout_s: float, interval_s: float = 0.05) -> T:
    """Return the first true value of `condition`, or its false value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def wait_until(condition: Callable[[], T], timeout_s: float = 60, interval_s: float = 0.05) -> T:
    """Return the first true value of `condition`, or raise AssertionError after `timeout_s`."""
    value = poll_until(condition, timeout_s, interval_s)
    assert value, f"the condition is still false after {timeout_s} s"
    return value

"""Starts the long tests first, so that no pytest worker runs one alone at the end."""
from pathlib import Path

_LONG_TEST_NAMES = Path(__file__).with_name("long_tests.txt").read_text().splitlines()


def get_start_rank(name: str) -> int:
    """Return the sort key of the xdist group, test function or script `name`. Unlisted ones come last."""
    return _LONG_TEST_NAMES.index(name) if name in _LONG_TEST_NAMES else len(_LONG_TEST_NAMES)

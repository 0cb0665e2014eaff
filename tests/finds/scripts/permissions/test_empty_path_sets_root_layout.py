"""`layout set ""`, as from an unset shell variable, changes the layout of the root directory.

The other commands refuse an empty path. With --control, the path names a missing directory.
"""
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict


def main():
    with SharedCluster() as cluster:
        expected_layout = cluster.run("layout", "get", "/").stdout
        result = cluster.run(
            "layout", "set", "/missing" if IS_CONTROL else "", "--servers", "0,1", check=False
        )
        layout = cluster.run("layout", "get", "/").stdout
        print(
            f"expected: exit 1, and the root keeps {expected_layout!r}\ngot:      exit {result.returncode},"
            f" and {layout!r}"
        )
        return report_verdict(layout != expected_layout)


sys.exit(main())

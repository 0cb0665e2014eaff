"""`layout set ""`, as from an unset shell variable, changes the layout of the root directory.

The other commands refuse an empty path. With --control, the path names a missing directory.
"""
import sys

from site_support import IS_CONTROL, Site, report_result


def main():
    with Site() as site:
        expected_layout = site.run("layout", "get", "/").stdout
        result = site.run("layout", "set", "/missing" if IS_CONTROL else "", "--servers", "0,1", check=False)
        layout = site.run("layout", "get", "/").stdout
        print(
            f"expected: exit 1, and the root keeps {expected_layout!r}\ngot:      exit {result.returncode},"
            f" and {layout!r}"
        )
        return report_result(layout != expected_layout)


sys.exit(main())

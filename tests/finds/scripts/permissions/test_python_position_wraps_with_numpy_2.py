"""After seek(numpy.uint32(...)), the position wraps at 4 GiB, and writes overwrite the start of the file.

Needs NumPy 2. With --control the offset is an int.
"""
import sys

import numpy

import user_mount_support  # noqa: F401 (exit status 2 for harness errors)
from site_support import IS_CONTROL, Site, report_result

HEADER = b"the header"
assert int(numpy.__version__.split(".")[0]) >= 2, f"NumPy {numpy.__version__} is older than 2"
with Site() as site:
    import fairfs

    with fairfs.Client() as client, client.open("/file", "w+") as file:
        file.write(HEADER)
        file.seek(2**32 - 4 if IS_CONTROL else numpy.uint32(2**32 - 4))
        file.write(b"1234")
        file.write(b"5678")
        actual = file.read_at(0, len(HEADER))
print(f"the start of the file: expected {HEADER}, got {actual}")
sys.exit(report_result(actual != HEADER))

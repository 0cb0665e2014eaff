"""A read-only mapping of a file that only grows gets SIGBUS below its acknowledged size, with no fault.

Four processes on each of two mounts extend the file with pwrite, one at a time. 16 others on each mount map
it and load an acknowledged byte. With --control the writers overwrite, so the size is constant.
"""
from growing_file import run_until_failure

READERS = [("map-readonly", 0, 16), ("map-readonly", 1, 16)]
run_until_failure(
    roles=[("pwrite", 0, 4), ("pwrite", 1, 4), *READERS],
    control_roles=[("overwrite", 0, 4), ("overwrite", 1, 4), *READERS],
    condition="error",
    timeout_s=300,
)

"""A pwrite at an offset of 2^62 or more succeeds on a mount, and stores its data at the end of the file.

With --control, the offsets are below 2^62 but still past the maximum file size.
"""
import os
import sys

from site_support import ALICE_UID, IS_CONTROL, Site, call_as, get_outcome, report_result

OFFSETS = [2**60, 2**62 - 1] if IS_CONTROL else [2**62, 2**63 - 3]


def write_at_offset(path, offset):
    path.write_bytes(b"hello")
    descriptor = os.open(path, os.O_WRONLY)
    outcome = get_outcome(os.pwrite, descriptor, b"XY", offset)
    os.close(descriptor)
    return outcome, path.read_bytes()


def main():
    with Site() as site:
        mount_point = site.mount()
        expected = ("EFBIG", b"hello")
        outcomes = [
            call_as(ALICE_UID, write_at_offset, mount_point / str(offset), offset) for offset in OFFSETS
        ]
        for offset, outcome in zip(OFFSETS, outcomes):
            print(f"pwrite at {offset:#x}: expected {expected}, got {outcome}")
        return report_result(any(outcome != expected for outcome in outcomes))


sys.exit(main())

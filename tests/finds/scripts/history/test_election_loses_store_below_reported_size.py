"""Around a change of the metadata leader, a store below the size from fstat is lost although msync succeeds.

One mount extends files by 16 bytes at a time. On each of two other mounts, three processes for each file call
fstat, store one byte into the newest record through a shared mapping, and call msync.
The leader is killed every 3 s, except with --control. This is a race of 60 s.
With --remount the fault is `fairfs remount`, and with --partition a short partition from the metadata.
"""
import sys

from mapped_stores import run_stores

if __name__ == "__main__":
    faults = {"": "election", "--control": None, "--remount": "remount", "--partition": "metadata"}
    sys.exit(1 if run_stores("fstat", faults["".join(sys.argv[1:])], 60)[0] else 0)

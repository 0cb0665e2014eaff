"""Without any fault, a store into bytes that pread has just returned is lost although msync succeeds.

One mount extends files by 16 bytes at a time. On each of two other mounts, three processes for each file
pread to the end of the file, store one byte into the newest record through a shared mapping, and call msync.
With --control they take the size from fstat. This is a race of 30 s.
"""
import sys

from mapped_stores import run_stores

if __name__ == "__main__":
    sys.exit(1 if run_stores("fstat" if "--control" in sys.argv else "pread", None, 30)[0] else 0)

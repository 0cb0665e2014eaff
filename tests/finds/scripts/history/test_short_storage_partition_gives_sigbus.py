"""A partition of 1.6 to 3 s between a mount and the storage servers gives SIGBUS inside a mapped file.

The load is that of test_election_loses_store_below_reported_size.py. Every access is in the first page of a
file that is not empty. With --control there is no partition. This is a race of 60 s.
"""
import sys

from mapped_stores import run_stores

if __name__ == "__main__":
    sys.exit(1 if run_stores("fstat", None if "--control" in sys.argv else "storage", 60)[1] else 0)

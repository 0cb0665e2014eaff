"""Without a fault, acknowledged pwrites and msynced stores of a growing shared file become zeros.

Two processes on each of three mounts fill disjoint 100-byte slots with pwrite, or with a store and msync,
some after fallocate. With --control they use only pwrite and pread. This is a race of 50 s.
"""
import sys

import run_slots
from harness.namespace_cluster import enter_private_namespaces

enter_private_namespaces()
methods = ["w", "r"] if "--control" in sys.argv else ["wsa", "rlt"]
lines = run_slots.run_slots(["100", *methods], 50, 3, 2, 1)
print("expected: no LOST or WRONG_DATA\ngot:", end=" ")
run_slots.print_events(lines)
sys.exit(int(any(line.split()[0] in ("LOST", "WRONG_DATA") for line in lines)))

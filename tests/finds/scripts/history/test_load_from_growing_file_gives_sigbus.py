"""Without any fault, a load from a mapping of acknowledged bytes gives SIGBUS, and writes stall for seconds.

Six processes on each of three mounts pwrite disjoint 100-byte slots of one growing file, and read completed
slots through a shared mapping. With --control they read with pread. This is a race of 90 s.
"""
import sys

import run_slots
from harness.namespace_cluster import enter_private_namespaces


def main():
    enter_private_namespaces()
    is_control = "--control" in sys.argv
    print("expected: no SIGBUS, no error, and no call of over 2 s")
    lines = run_slots.run_slots(["100", "w", "r" if is_control else "l"], 90, 3, 6, 2)
    print("got:", end=" ")
    run_slots.print_events(lines)
    return int(any(line.split()[0] not in ("COUNT", "STALL", "LOG") for line in lines))


if __name__ == "__main__":
    sys.exit(main())

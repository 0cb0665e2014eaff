"""An `flock` lock must be free once its holder's `close` has returned.

A descriptor on mount A takes LOCK_EX, writes one byte and is closed. A descriptor on mount B, which is
already open, then tries LOCK_SH | LOCK_NB. There is no fault. With --control the holder calls LOCK_UN before
the close.
"""
import fcntl
import os

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

ATTEMPT_COUNT = 200

with Cluster() as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    (first_mount / "lock").touch()
    refusal_count = 0
    contender = os.open(second_mount / "lock", os.O_RDONLY)
    for _ in range(ATTEMPT_COUNT):
        holder = os.open(first_mount / "lock", os.O_RDWR)
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.write(holder, b"x")
        if IS_CONTROL:
            fcntl.flock(holder, fcntl.LOCK_UN)
        os.close(holder)
        try:
            fcntl.flock(contender, fcntl.LOCK_SH | fcntl.LOCK_NB)
            fcntl.flock(contender, fcntl.LOCK_UN)
        except BlockingIOError:
            refusal_count += 1
    os.close(contender)
    print(f"expected 0 refusals, got EWOULDBLOCK in {refusal_count} of {ATTEMPT_COUNT} attempts")
exit_with_verdict(refusal_count != 0)

# WRONG7: two clients held one exclusive lock

**Found by** model testers, in three forms.

**Causes.**
1. The unlock of a `FUSE_RELEASE` ran in the background, and the kernel gave the next open the same owner id. After a failover the two requests
   were retried in any order, so the old unlock removed the new lock.
2. A retry got the recorded grant of a session that had expired since.
3. The kernel resolves `SEEK_END` with its own size, which is old on a node that only appends.

**Fix.**
1. The requests of one owner are sent one at a time, each until its outcome is known. A mount's lock calls wait for the unlocks of earlier closes of the file.
2. A grant that took longer than the session's lease is requested again.
3. While the kernel's size is not kept current, the mount reads `l_whence` from the caller's memory and uses the real size.

**Tests.** `LockingTest.RetriedUnlockDoesNotRemoveALaterLock`, `LockingTest.RecordedGrantOfAnExpiredSessionIsNotReturned`,
`test_appenders_lock_the_same_range_from_the_end`.

**Cost.** Not measured: an `fcntl` lock of a node that only appends reads `/proc` on another thread.

**A caller that the mount may not trace**, as on a user's own mount, still got the old range. If the mount may not trace an appender's opener, it now keeps
the kernel's size current, as for a reader. So each append of another node waits for a notice to that mount. If only a later caller cannot be traced, a lock
of less than the whole file gives `ENOLCK`. The test is `test_appenders_lock_the_same_range_from_the_end` in `tests/integration/test_own_mount.py`.

**Open.** A negative offset beyond the old size gives `EINVAL`, and takes no lock. `flock64_to_posix_lock` in fs/locks.c sets `fl_start` to `i_size_read`, adds
`l_start`, and returns `-EINVAL` for a negative sum, before any operation of the file system. Only a current size on every appending node avoids that, which makes each append
wait for all other appenders.

**Failed attempt, undone.** With a current size for every appender, the expected failure passed. But that size becomes unbounded when the lease expires, so plain `O_APPEND` writes
under `RLIMIT_FSIZE` then got [a false `EFBIG`](wrong20-size-limit.md) at a failover: 59 and 1 in two runs, and none without the change. Its `SIGXFSZ` is worse than this `EINVAL`.

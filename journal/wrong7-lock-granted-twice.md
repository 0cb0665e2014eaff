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

**Open.** `flock_to_posix_lock` in fs/locks.c adds `i_size_read` and refuses a negative start before FUSE sees the call, and `fuse_lk_in` has no
`l_whence`. So form 3 remains if the mount may not trace the caller, and a negative offset beyond the old size gives `EINVAL`.

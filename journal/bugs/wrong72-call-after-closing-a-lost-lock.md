# WRONG72: a lost `flock` lock fails calls just after its descriptor is closed

- **Found by** a model tester. Writes and truncations through a second descriptor gave `EIO`.
- **Cause.** The kernel releases the lock in the background, and since the fix of [LOSS21](loss21-lost-lock.md) it fences all of its process's changes until then.
- **Failed attempt, undone.** Writes waited for such releases. That blocked other processes' overwrites without a leader, and made `remount` fail.
- **Fix.** A write, truncation, copy or write-back waits only for the release of a lock that would fence it and that is lost or unconfirmed (`WaitForOwnClosedLocks`).
  Such a call would otherwise fail, or wait for the leader too. It does not wait for the kernel's queue, which `remount` holds: `FUSE_RELEASE` is queued before `close` returns.
  A direct read through a descriptor that has adopted the lock waits as a page read does.
- **Tests.** `test_call_succeeds_directly_after_close_of_lost_flock` and the tester's script failed before.
- **Cost.** Such a call waits for one unlock.

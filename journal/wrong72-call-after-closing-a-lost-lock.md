# WRONG72: a lost `flock` lock fails calls just after its descriptor is closed (open)

- **Found by** a model tester. Writes and truncations through a second descriptor gave `EIO`.
- **Cause.** The kernel releases the lock in the background, and since the fix of [LOSS21](loss21-lost-lock.md) it fences all of its process's changes until then.
- **Failed attempt, undone.** Writes waited for such releases. That blocked other processes' overwrites without a leader, and made `remount` fail.
- **Test.** `test_call_after_closing_lost_flock_fails.py`, which is expected to fail.

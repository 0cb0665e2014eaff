# HANG10: two `flock` upgrades deadlocked

**Found by** model testers: two holders of `LOCK_SH` called `LOCK_EX`, and both waited for ever.

**Cause.** The leader keeps the old lock after a conflict, as `fcntl` requires. flock(2) gives it up.

**Fix.** The mount tries the conversion once. After a conflict it unlocks, and then waits or returns `EWOULDBLOCK`.

**Test.** `test_two_flock_upgrades_take_turns`.

**Cost.** Not measured: a conflict on a descriptor that has called `flock` before takes one or two more requests.

# WRONG8: a lock was held after `EINTR`, or just after `close`

**Found by** model testers: a signal during a pause of the leader, and a non-blocking `flock` on another mount right after `close`.

**Cause.** The mount reported an unknown outcome as `EINTR`. A `flock` lock ends with `FUSE_RELEASE`, for which `close` does not wait.

**Fix.** A request goes on after its caller has given up. If the owner had no lock in the range, the call fails at once and a late grant is
released. Otherwise the library gives `kOutcomeUnknown`, and the mount waits for the outcome and returns it. Lock calls on the
same mount wait for the unlocks of earlier closes.

**Tests.** `test_interrupted_call_leaves_no_lock`, `LockingTest.GrantAfterTheTimeoutIsReleased`, `LockingTest.ConversionAfterTheTimeoutKeepsTheLock`.

**Cost.** While the leader is silent, only a fatal signal interrupts a change of a range that the caller has locked.

## Another mount saw the lock just after `close`

**Cause.** In fs/fuse/file.c, `fuse_flush` is synchronous, but runs for each copy of the descriptor and does not say whether it is the last.
`fuse_file_release` only queues its request. So the holder's mount cannot unlock in time. Open file description locks end in the same way.

**Fix.** A conflict is verified before it is reported. The leader sends the holder's mount a notice. That reads the kernel's queue to its end, waits for
the unlocks of the file's closed descriptors, and acknowledges. The contender then tests again, and so on for each holder.
An earlier leader or holder gives the old behaviour.

**Tests.** `test_flock_is_free_on_another_mount_after_close`, `test_description_lock_is_free_on_another_mount_after_close`.

**Cost.** A refused non-blocking call takes two more requests and a notice. It waits while the holder flushes a closed descriptor that had a lock, and
once for up to 2.64 s if the holder is silent. A mount that is cut off keeps a closed lock until its session expires.

## Several closed owners on one mount

**Found by** a model tester: `LOCK_NB` gave `EAGAIN` after two shared holders with buffered data had been killed and reaped.

**Cause.** Since the fix of [HANG38](hang38-nonblocking-lock-waits.md), a notice waits for one owner. The contender still listed the whole client as drained,
so the second owner's lock was reported with no notice.

**Fix.** The list names the client, the kind of lock and the owner.

**Tests.** `LockTestWaitsForTheUnlockOfEachClosedOwnerOfOneClient` and `history/lock_refused_after_two_holders_were_killed`.

**Cost.** One notice for each such owner. Beside 16 processes that open, lock and close the file in a loop, the median call took 38 ms and the longest 135 ms
(32 and 133 ms before; one run each on a shared machine).

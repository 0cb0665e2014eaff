# WRONG8: a lock was held after `EINTR`, or just after `close`

**Found by** model testers: a signal during a pause of the leader, and a non-blocking `flock` on another mount right after `close`.

**Cause.** The mount reported an unknown outcome as `EINTR`. A `flock` lock ends with `FUSE_RELEASE`, for which `close` does not wait.

**Fix.** A request goes on after its caller has given up. If the owner had no lock in the range, the call fails at once and a late grant is
released. Otherwise the library gives `kOutcomeUnknown`, and the mount waits for the outcome and returns it. Lock calls on the
same mount wait for the unlocks of earlier closes.

**Tests.** `test_interrupted_call_leaves_no_lock`, `LockingTest.GrantAfterTheTimeoutIsReleased`, `LockingTest.ConversionAfterTheTimeoutKeepsTheLock`.

**Cost.** While the leader is silent, only a fatal signal interrupts a change of a range that the caller has locked.

**Open.** Another mount can still see the lock just after `close` (`test_flock_is_free_on_another_mount_after_close`, expected to fail).
In fs/fuse/file.c, `fuse_flush` is synchronous, but runs for each copy of the descriptor and does not say whether it is the last.
`fuse_file_release` sets `FUSE_RELEASE_FLOCK_UNLOCK` and queues the request in the background, except on a `fuseblk` mount. So the holder's mount cannot unlock in time.
A fix is not impossible, but neither of these was built:

- The leader asks the holder's mount to read its pending kernel requests before it refuses a non-blocking call. That needs a new notice, and adds a round trip to each refusal.
- Each flush marks the lock as closing, and contenders wait for the mark to go. That adds two metadata changes to each exit of a child that has inherited
  the descriptor, and only a guess tells the mount that no release follows.

# Any user could block `fairfs mount`

**Found by** a model tester. While an ordinary user held a shared `flock` on `/proc/sys/fs/fuse/max_pages_limit`, root's mount waited without a message.

**Cause.** The mount locks that world-readable file while it raises the limit, and waited for the lock without a timeout.

**Fix.** It waits for 3 s, and then goes on without the lock. Only a mount that finds the default raises and restores it, so the worst result is
that a mount which starts beside another gets requests of 1 MiB.

**Test.** The tester's script, `test_any_user_blocks_mounting.py`.

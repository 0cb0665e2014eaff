# WRONG96: a read gave `EIO` just after the close of a lost OFD lock

- **Found by** a model tester. After a partition of 24 s, `pread` through a second descriptor failed for 20 of 20 files.
- **Cause.** The kernel releases the lock in the background, and the fix of [WRONG72](wrong72-call-after-closing-a-lost-lock.md) made only changes wait for that.
- **Fix.** A direct read and the source of a copy also wait for the release of their caller's lost or unconfirmed lock.
- **Tests.** `test_read_succeeds_directly_after_close_of_lost_description_lock` and the tester's script failed before.
- **Cost.** Such a call waits for one unlock.

# WRONG73: `ftruncate` gave `ECANCELED` outside the mount's PID namespace

- **Found by** a model developer, who checked a suspicion about `IORING_OP_FTRUNCATE`. Four threads each truncated a file to its present size, and 55 of 200 calls failed.
- **Cause.** The mount refuses the kernel's own truncation after a failed write. It tells that from a program's by the read of `security.capability`, which must be the thread's preceding request.
  All threads outside its PID namespace have id 0, so another thread's request could come between.
- **Fix.** The mount tells thread id 0 that each file has capabilities. `setattr_prepare` (fs/attr.c) then removes them under the inode's lock, directly before the `setattr`.
  `fuse_do_truncate` does not, so that removal identifies a program's truncation without a thread id, a count or a timeout. `getcap` and `exec` read the value, and get `ENODATA`.
- **Tests.** `mount/ftruncate_after_failed_write_gives_ecanceled` failed before. A manual run on Linux 6.1 and 7.3 showed that the kernel's truncation after a failed AIO write is still refused.
- **Cost.** Two more kernel requests for each truncation from outside the namespace, and three for each write on [the generic path](../kernel-traits.md), which the mount answers alone.
  A `chown` to -1 and -1 from there looks like that write's `setattr`, and leaves the change time, as POSIX allows.
- **Earlier fixes.** The checks were counted by file. At first each write discarded them, and 27 of 40 truncations beside a writer failed. Then only a failed write or an age of 10 s did,
  which still refused the first truncation after a failure ([LOSS92](loss92-capability-read-admits-truncation.md)).
- **A wrong guess.** `IORING_OP_FTRUNCATE` did not fail within the namespace: `test_ring_truncation_succeeds_at_present_and_earlier_sizes` also passed before.

[A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that the two truncations have the same fields, size and handle.

# LOSS92: `getcap` made the mount execute the kernel's truncation after a failed write

- **Found by** a model tester. With io_uring appends from outside the mount's PID namespace, another mount lost 18 of 1,090 appends.
- **Cause.** Any read of `security.capability` with thread id 0 counted as the check that precedes an `ftruncate` ([WRONG73](wrong73-ftruncate-outside-pid-namespace.md)), also between the failure and that truncation.
- **Fix.** The first `setattr` after a failed write never counts as checked. The write holds the inode's lock until its truncation, so no other can come between.
- **Test.** The tester's `mount/capability_read_admits_kernel_truncation`.
- **Cost.** After such a failure, the next `ftruncate` to the present or a recent size gave `ECANCELED` once. The later fix of WRONG73 replaced the count, and this rule with it.
- **Failed attempts.** Counting only reads of the attribute's size: the kernel starts `getcap`'s read with one too.

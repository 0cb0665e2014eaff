# LOSS6: `RWF_APPEND` overwrote appends, and a refused write truncated them

- **Found by** a model tester, with write-behind, with a job limit, across `remount`, and with an io_uring polling thread.
- **Causes.** The mount did not read a write's flags if nobody else had the file open, or if the offset was above the last exact size after an
  expiry. It knew the kernel's truncation after a failed asynchronous write only by the caller's system call.
- **Fix.** The flags are read for each write at a present or recent size of the kernel, and for all writes while the leases are invalid. If they are
  unreadable, such a write is conditional on an empty range. An io_uring worker counts as unreadable. A truncation to the kernel's size is refused
  unless the kernel's check of `security.capability` precedes it or the thread is in `ftruncate`.
- **Tests.** `test_append_flag_is_not_buffered` and `test_asynchronous_write_that_fails_in_kernel_truncates_nothing` in `test_mount_data_races.py`.
  The second shows a further case: a write that fails with `EFAULT` in the kernel also truncated.
- **Cost.** Each write at the end of a file reads one file of /proc, and each `RWF_APPEND` takes the append lock. Not measured.
- **Still open: the false `EAGAIN`.** `fuse_write_flags` in fs/fuse/file.c sends the descriptor's flags, `O_DSYNC` and `O_SYNC`, but not `IOCB_APPEND`, and
  `generic_write_checks` has already replaced the offset by the size. So an asynchronous append and an overwrite at the end are the same request. If
  another client has just written there, either guess can lose data, and no reply makes the kernel repeat the request.

**A second tester** showed that a `getxattr` of `security.capability` just before the failing AIO write made the kernel's truncation look like an `ftruncate`. The mount now also
refuses it if the thread is in `io_submit` or `io_uring_enter`. `test_asynchronous_write_that_fails_in_kernel_truncates_nothing` has that case.

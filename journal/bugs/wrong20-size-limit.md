# WRONG20: a write at 2^62 or above was appended

- **Found by** a model tester. `pwrite` at that offset succeeded and stored its data at the end.
- **Cause.** Each such offset was taken for an append at the unbounded size.
- **Fix.** It is an append only if the descriptor or the call says so, or if the flags are unreadable and the kernel may have had the unbounded size. Otherwise the write fails with `EFBIG`.
- **Test.** `test_write_past_size_limit_fails` in `test_mount_data_races.py`.
- **Cost.** An append at the unbounded size reads one file of /proc. Not measured.
- **Still open:** the unbounded size shows in `statx` with `AT_STATX_DONT_SYNC`, in `FIONREAD` and in positions, and gives a false `EFBIG` or `EINTR`. `fuse_update_get_attr`, `do_vfs_ioctl`
  and `generic_write_checks` use `i_size` with no request, so the mount cannot refuse them, and without a lease no value is right. kernel-size.md has the options. A smaller size
  would give a false end of file instead. `test_cached_size_is_real_after_lease_has_expired` is an expected failure.

## The false `EAGAIN`

- **Cause.** The flags of AIO and io_uring writes were unknown, so a write at a recent end of the file succeeded only if its range was empty.
- **Fix.** The mount finds the write among the control blocks of the `io_submit` or in the submission queues, by its inode, its range and, with io_uring, its first 64 KiB.
- **Tests.** The two named `overwrites_what_another_mount_has_just_appended` in `test_mount_asynchronous_io.py`.
- **Cost.** Such a write at the end of a file first reads the caller's memory map on another thread. Not measured.
- **Narrowed.** An entry with the request's range and data also proves an overwrite in a wrapped queue, or for a registered file. If it is not the request's own, it is a later write of
  the same bytes to the same range. `test_write_from_wrapped_queue_overwrites_what_another_mount_has_just_appended` failed before.
- **Still open:** a request without `O_DIRECT` whose entry is [ambiguous](loss42-ring-entry-of-another-write.md) (an expected failure), and a caller that the mount may not trace. `fuse_write_flags` does not pass
  `IOCB_APPEND` on, and the kernel then has the only copy of the flags.

## Why the false `EFBIG` cannot be fixed

A mount without a lease cannot exclude that another client has extended the file past a process's `RLIMIT_FSIZE`. With an `i_size` below that limit, `filemap_fault`
gives `SIGBUS` for those bytes, and `fuse_direct_IO` a false end of file, with no request. With any other, `generic_write_check_limits` fails the append, also with no request.

## Why aliases do not help

[A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) with two kernel inodes for one file shows both limits on Linux 7.3. After a change that the mount cannot know,
`FIONREAD` of an alias with a real size returns the old size without a request, which is as wrong as 2^62 and looks plausible. A store through one alias sends no request, and a mapping of the other misses it,
so all readable descriptors must share one inode. Aliases for the writers would hide the unbounded size only from their node's other descriptors, while that has a lease. They were not built into the mount.

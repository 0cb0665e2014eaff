# WRONG20: a write at 2^62 or above was appended

- **Found by** a model tester. `pwrite` at that offset succeeded and stored its data at the end.
- **Cause.** Each such offset was taken for an append at the unbounded size.
- **Fix.** It is an append only if the descriptor or the call says so, or if the flags are unreadable and the kernel may have had the unbounded size. Otherwise the write fails with `EFBIG`.
- **Test.** `test_write_past_size_limit_fails` in `test_mount_data_races.py`.
- **Cost.** An append at the unbounded size reads one file of /proc. Not measured.
- **Still open:** the unbounded size shows in `statx` with `AT_STATX_DONT_SYNC`, in `FIONREAD` and in positions, and gives a false `EFBIG` or `EINTR`. `fuse_update_get_attr`, `do_vfs_ioctl`
  and `generic_write_checks` use `i_size` with no request, so the mount cannot refuse them, and without a lease no value is right. kernel-size.md has the options. A smaller size
  would give a false end of file instead. `test_cached_size_is_real_after_lease_has_expired` is an expected failure.

# WRONG44: `SEEK_END` was out of date on a mount that only appends

- **Found by** a model tester. In a rerun, 18 of 890 seeks missed another mount's truncation.
- **Cause.** Such a mount holds no contents lease, and relied on the size in its reply. `fuse_change_attributes` discards a reply if the inode has changed since
  the request, as by a notice, and `lseek` then returns the kernel's old size.
- **Fix.** Every `SEEK_END` waits for the lease and a confirmed size.
- **Test.** `test_seek_of_appender_that_overlaps_attribute_change_gives_real_size` in `test_mount_data_races.py`. The tester's script passes, also with `--grow`.
- **Cost.** An appender's `SEEK_END`, which `fopen` makes in mode `a`, can need a lease request, and the next write of another client then sends a notice. Not measured.

# WRONG3: the mount's or the kernel's size stayed wrong

Found by three model testers, as a false end of file, a wrong `SEEK_END` and a short `read`. The first row probably explains the false end of file in audit.md.

| Cause | Fix |
| --- | --- |
| An open assumed that the kernel had applied the size in an earlier reply | The first open of a file confirms the size with a probe |
| The reply to a truncation, write or `fallocate` replaced a size that a later change had set | If a size was queried meanwhile, it is queried again |
| The probes gave up, because the kernel ignores sizes during a truncation or `fallocate`, and the size counted as exact | The step waits for that call, or makes the size unbounded if a notice waits. After any other failure the size is unbounded and short page reads fail |
| Refused write-behind data, and a cancelled truncation, left the size as it was | Each failed change is followed by a refresh |
| `stat` and `SEEK_END` used the old size during a truncation | They query or refresh it, and the file is not cached meanwhile |
| A truncation through the alias of a hard link changed only the alias's kernel inode | `ESTALE` makes the kernel look the name up again |

- **Tests.** In `test_mount_data_races.py`: `test_open_during_close_of_writer_has_real_size`, `test_size_change_that_is_overtaken_by_truncation_leaves_real_size`,
  `test_write_of_other_mount_during_fallocate_changes_size`, `test_size_does_not_go_back_during_own_truncation`, `test_killed_truncation_leaves_real_size`.
- **Cost.** One probe for each first open. On a heavily loaded machine, the median open of a cached file took 0.61 to 0.65 ms in place of 0.17 to 0.22 ms (three alternating runs).
- **Zeros after an overtaken write.** `fuse_write_update_attr` raises the size to the end of a write after any successful reply, also if another client has truncated the file meanwhile. The writer first
  drops its pages, and so may wait for a read of the last page. That read now fails with `EIO` for `sendfile` and `splice`, where it gave zeros past the end.
  `test_sendfile_has_no_zeros_after_truncation_overtakes_write` shows it.
- **Still open.** A page fault must get that page or `SIGBUS`, and `filemap_splice_read` uses a cached page with no request. Without a mapping, the test still saw zeros in 1 of 6 runs under load, where it had failed in three of three; that cause was not traced. Both cases are expected failures.
  The test also counts each `EIO`, which it used to accept; four runs had 1 to 12 of them and no zeros.
- **Why the `EIO` stays.** The writer waits for the locked page, so its read must be answered first. After data, the writer and the splice wake together, and the splice
  may see the raised size. After an error, it may be the splice's own read that has failed. A short count for the write would avoid the raise, but deny bytes that others have read.
- **Failed attempt.** Probing throughout a truncation kept its reply waiting for the probes.
- **Failed attempt.** Delaying the splice's read for up to 0.5 s before the `EIO` left 10 errors in the test without a mapping, and ended a reader in the one with a mapping.
  `fuse_direct_io` calls `invalidate_inode_pages2_range`, which waits for that read, before `fuse_direct_write_iter` raises the size (Linux 6.12.124).

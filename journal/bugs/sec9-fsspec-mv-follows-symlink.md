# SEC9: root's fsspec `mv` followed a user's symlink below the destination

- **Found by** a model tester. A merge of a user's directory replaced another user's file in a directory of mode 0700.
- **Cause.** After `ENOTDIR`, `mv` merged if the destination resolved to a directory. The intermediate directories of a pattern were resolved likewise.
- **Fix.** Only the destination that the caller names may be a symlink. One below it gives `NotADirectoryError`.
- **Tests.** `test_fsspec_mv_follows_no_symlink_below_its_destination`, and the tester's `mount/fsspec_mv_follows_destination_symlink`.
- **Cost.** One or two more metadata requests for each such directory. A merge into a tree that has such a symlink on purpose now fails there.
- **A symlink that appears during the call.** Each rename resolved its whole path again, on both sides, and so did the copy of a new directory's permissions. `mv` now names each entry
  by its directory's inode, through seven new C functions that end in `_at`. The tests are the three `test_fsspec_mv_follows_no_symlink_that_*`.
  As with a shell's `mv`, the paths that the caller names or that a pattern has matched are resolved when they are used.

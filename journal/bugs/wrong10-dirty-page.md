# WRONG10: a dirty page undid a truncation

- **Found by** a model tester. A file that another mount had truncated to 0 had its old size again.
- **Cause.** The mount wrote dirty pages back before it lowered the kernel's size, and nothing limited a write-back to the file's size.
- **Fix.** A smaller size is applied before the invalidation. A write-back past the settled size queries the size and is cut to it, and does so again
  if the storage servers refuse its generation. That also covers a truncation while the mount has no lease.
- **Test.** `test_dirty_page_does_not_undo_truncation` in `test_mount_data_races.py`, with and without an expiry.
- **Cost.** Such a write-back takes one size query, and waits while there is no leader. Not measured.

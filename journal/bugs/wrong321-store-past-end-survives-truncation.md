# WRONG321: a store past the end survives an upward truncation

- **Cause.** Since the fix of [LOSS320](loss320-extension-clears-cached-data.md) the kernel has the new size before a truncation's reply, so it does not clear the end of its last page.
  Bytes that a program had stored past the end of the file, and that no write-back had cleared, became data. `fallocate` drops that page first.
- **Fix.** The kernel holds write-backs during a truncation, so the mount cannot drop a dirty page then. But `do_truncate` reads `security.capability` before that. The mount answers once it has
  dropped a partly filled last page of a mappable file, whose write-back ends at the old size. A later store overlaps the call, so it may count as following it.
- **Rejected.** Skipping the notification while the last page is cached loses data again if that page is dropped and read before the truncating thread continues.
  A `FUSE_NOTIFY_STORE` of zeros deadlocks behind an invalidation that waits for a held write-back.
- **Cost.** Any read of that attribute, as by `chown` or `ls`, drops that one page. Not measured.
- **Test.** `test_extension_hides_store_past_old_size`.

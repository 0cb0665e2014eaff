# WRONG321: a store past the end survives an upward truncation

- **Cause.** Since the fix of [LOSS320](loss320-extension-clears-cached-data.md) the kernel has the new size before a truncation's reply, so it does not clear the end of its last page.
  Bytes that a program has stored past the end of the file, and that no write-back has cleared, become data. `fallocate` drops that page first.
- **Why it is open.** The kernel holds write-backs during a truncation, so the mount cannot drop a dirty page then. Skipping the notification while the last page is cached would hide the store,
  but would lose data again if that page is dropped and read before the truncating thread continues.
- **Test.** `test_extension_hides_store_past_old_size[ftruncate]`. `fsx -e 1` makes such stores, and was not run after the change.

# WRONG1: `cat` returned the previous contents of a file

- **Found by** a model tester. `cp` on one node and then `cat` on another gave the previous version, with no fault.
- **Cause.** A file that changed after its open is cached again under a later lease, without a kept handle. The leader ends a contents
  lease with the file's last handle and sends no notice. The entry stayed, and the next open gave it a new grant.
- **Fix.** The last close erases an entry that has no kept handle, and releases its lease.
- **Test.** `test_data_cached_after_open_ends_with_last_close` in `test_mount_data_races.py`.
- **Cost.** The next open reads such a file again. Not measured.

# WRONG83: `munmap` and `close` left the old modification time

- **Found by** a model tester, beside a later mapping of another local process. `rsync` on another node kept the old backup.
- **Cause.** The kernel writes pages back through the handle of the latest mapping. [WRONG56](wrong56-write-back-through-lock-holder.md) reported that handle's time only at the `fsync` of a mapped descriptor.
- **Fix.** Every `fsync`, and the flush and release of every writable descriptor, first syncs the handle of the last write-back.
- **Test.** `test_modification_time_of_stores_is_reported_beside_later_mapping`.
- **Cost.** Those calls wait for the running writes of that handle; not measured.

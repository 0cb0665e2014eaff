# WRONG56: write-backs used the handle of a lock's holder

- **Found by** a model tester. Beside a local process that mapped and locked the file, other mounts saw the old modification time after `msync`, and the
  write-back ran at the limit of that process's job.
- **Cause.** A regression of [LOSS21](loss21-lost-lock.md): to get the lock's fence, the write-back went through the holder's handle, which has its own job and time.
- **Fix.** It uses the kernel's handle again, and `WriteCondition::is_fencing_lock` applies the fence of the other handles' locks. The kernel's handle is that of the latest
  mapping, so `fsync` and `msync` also report the time of the handle that wrote last.
- **Tests.** `test_fsync_reports_modification_time_of_stores_beside_lock_holder` and `LockOfAnotherHandleFencesAWriteBackInFlight`.
- **Cost.** Such an `fsync` waits for the running writes of that other handle; not measured.
- **Limit.** A write-back does not say who made the stores, so it is charged to the job of the latest writable mapping on the node.

# SHARE606, SHARE607: a job's part of flash missed chunks and counted deleted bytes (fixed)

- **Found by** model testers. A user filled the flash for good with `--capacity-pool flash` (SHARE606). A job that held 8 MiB was paced to 3 MiB/s (SHARE607).
- **Cause.** Chunks count for no job, never spill, and were admitted to the last byte. `FlashShares` added each write to its job, but spread each deletion over all jobs.
- **Fix of SHARE606.** Beside hard disks, choosing flash for chunks needs the cluster key. A drive of the write pool refuses a chunk that would leave less than a sixth, except for a repair.
  A directory that already has the setting keeps it. A user's copy of such a file gets the destination's capacity pool.
- **Fix of SHARE607.** A drive remembers what each job has written to each object, and counts no more than the object still holds.
- **Cost.** Up to 4,096 lookups in memory every 200 ms for each flash drive. Beyond that many objects, the job with the most gets the proportional estimate for those that it has so far.
- **Tests.** `PoolPolicyTest`, `MigrationShareTest.ChunksLeaveASixthOfTheWritePool`, `FlashSharesTest.DeletedBytesDoNotCount`, and the scripts of both ids.

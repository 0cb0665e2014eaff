# SEC606, WRONG616, WRONG620: a restore misjudged which migrated files had changed

**Found by** model testers.

**Symptoms.** A file that another user had written got its set-uid bit back, once the write had migrated and its eviction record had expired (SEC606). Unchanged files got a new time and
lost their set-id bits, after a second migration (WRONG616) or an expiry (WRONG620).

**Cause.** Only the objects' digests could mark a file as changed, and they include eviction records, which come and go without a write. The correction for that needed
every base, even those of the backup, to have the file's time.

**Fix.** The two questions are separate. An adopted base with another time marks the file as changed, in the transaction that adopts it. An object is unchanged if it has no data, or the extents
that it had (`ObjectSummary::extent_digest`). `metadata backup` compares its two listings without eviction records too.

**Tests.** `ExpiryTest.{MigratedWriteBelowABaseChangesTheModificationTime, MigrationOfAnAppendAfterTheBackupKeepsTheModificationTime, ExpiryAfterTheBackupKeepsTheModificationTime}`, and the scripts of the three ids.

**Cost.** 8 bytes in each object summary, and 9 for each object in a backup. With an older backup, an expiry still changes the time of a file with overwritten units.

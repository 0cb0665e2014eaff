# J8: a restore lost a base whose last eviction record was lost with its group

**Found by** its authors, as a suspicion. Reproduced in the simulator, and with `metadata attach --force` after two of six servers had died under the code 2+2.

**Symptom.** A migrated file that had not changed gave `EIO`, although its chunks were intact. If the backup preceded the migration, they were then deleted.

**Cause.** A segment without any eviction record, and with less data than at the backup, counted as deleted.

**Fix.** A deletion leaves tombstones and removes the chunks. So without a tombstone, a segment whose bases have chunks is not deleted, and a decodable base that is no older than the file is adopted without a record.

**Test.** `ExpiryTest.RestoreFindsBasesWithoutTheGroupsThatKeepTheirRecords`.

**Cost.** An overwrite from after the backup that was lost with that group now reads as the base's bytes instead of `EIO`, as it did for the segment's other groups: only the lost metadata and the lost disks knew of it.
The audit of a deleted file waits for the listing of chunks.

**Open** (LOSS722, `KnownIssueBackupOfFormat5NeedsTheGroupsThatKeepTheRecords`). A backup without digests, or from before metadata format 6, cannot tell which data the objects had, so such a file can still give `EIO`. So does one that had a writer at a migration after the backup.

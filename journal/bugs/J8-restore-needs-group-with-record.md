# J8: a restore lost a base whose last eviction record was lost with its group

**Found by** its authors, as a suspicion. Reproduced in the simulator, and with `metadata attach --force` after two of six servers had died under the code 2+2.

**Symptom.** A migrated file that had not changed gave `EIO`, although its chunks were intact. If the backup preceded the migration, they were then deleted.

**Cause.** A segment without any eviction record, and with less data than at the backup, counted as deleted.

**Fix.** A deletion leaves tombstones and removes the chunks. So without a tombstone, a segment whose bases have chunks is not deleted, and a decodable base that is no older than the file is adopted without a record.

**Test.** `ExpiryTest.RestoreFindsBasesWithoutTheGroupsThatKeepTheirRecords`.

**Cost.** An overwrite from after the backup that was lost with that group now reads as the base's bytes instead of `EIO`, as it did for the segment's other groups: only the lost metadata and the lost disks knew of it.
The audit of a deleted file waits for the listing of chunks.

## LOSS722: backups without byte counts (narrowed)

A backup of metadata format 5 shows that an object has lost data, but not how much, so the file still counted as deleted. Now a segment without any eviction record takes the bases that follow the backup,
and the backup's own up to their first reopening. The rest is a lost range (`RecordUncoveredData`). Tests: `ExpiryTest.BackupOfFormat5...`.

**Open** (`KnownIssueBackupWithoutDigestsNeedsTheGroupsThatKeepTheRecords`). A backup without digests does not show which objects had data, so a file without any object still counts as deleted.
Format 5 also lacks the last base id, so a base that was made beside a writer cannot be dated, and is not adopted without a record.

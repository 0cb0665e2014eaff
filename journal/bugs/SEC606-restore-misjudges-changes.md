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

## Still open: WRONG620 with a backup of 0.4.0

The records that 0.4.0 has left pending at the upgrade no longer expire in objects that have data (`ExpiryRecord::is_from_format_5`), at 44 bytes each until the segment migrates again.
`expiry/restore_of_released_backup_changes_unchanged_file` failed without that. What remains is a record that 0.4.0 itself expired after the backup (`KnownIssueExpiryAfterABackupOfFormat5ChangesTheModificationTime`).

Such a backup has one digest for each object: the sum over its extents and its eviction records. A record's term is a hash of its version.
That version is only in the attempt, which is erased when the evictions end, and in the record. After the expiry, neither the backup nor a disk has it, and an overwrite of the same bytes also changes only the digest.
The audit therefore cannot tell the two apart, and reports a change. These alternatives were analysed, and not built:

| Alternative | Why not |
| --- | --- |
| Assume no change if a record may have expired | A changed file would regain its time and set-id bits (SEC606) |
| Solve the digest for the record's version | Some version fits nearly any difference, so a plausibility test on it would accept some changed files. It fails for two records |
| Compare the extents' epochs with the backup's | Writes from before and after the backup share an epoch, unless the group has changed in between |

A backup that is made after the upgrade is not affected.

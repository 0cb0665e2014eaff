# WRONG606: a restore turned a lost overwrite into the older bytes

**Found by** a model tester.

**Symptom.** An overwrite of migrated data was backed up, and then lost with both disks of its group. It gave `EIO` before the restore, and the base's older bytes afterwards.

**Cause.** The restore forgets `GroupInfo::lost_version`. The audit took the absent object for one whose eviction records had expired.

**Fix.** The backup records each object's bytes. If more are missing than later bases can have taken from its stripe units, those units become lost ranges and the backup's bases are distrusted there
(`RecordLostOverwrites`).

**Test.** `ExpiryTest.OverwriteThatWasLostWithItsGroupGivesAnError`, and `restore_returns_bytes_from_before_an_overwrite`.

**Cost.** 8 bytes for each object in a backup.

**Limits.** The rule counts bytes, so later writes or migrations of the same object that are at least as large hide the loss. So do a move or truncation of the segment, and a backup without these records.
The disks would have to store the accepted loss. Setting the group's `lost_version` from one missing object was rejected: a deleted file looks the same.

**Later.** Disks now store an accepted loss (WRONG711), so `restore/later_change_hides_lost_overwrite_from_restore` passes too, with a later write or a truncation.

## A backup during the migration

**Found by** a model tester: the overwrite follows the attempt's snapshot, and precedes the backup.

**Cause.** The audit took every adopted base for later than the backup, and assumed that an unfinished attempt could evict all bytes of its range.

**Fix.** For each object under an attempt, the backup counts the bytes that the attempt can evict. If more are missing, that base is distrusted too.
Where the counts are absent or include an old copy, such a base is retired only if no loss followed it or the file is unchanged.
An attempt that committed after the backup is now also adopted if all of its records were lost. Its chunks were deleted before.

**Tests.** `BackupDuringMigrationTest`, and `restore/restore_undoes_overwrite_during_migration`.

**Cost.** 8 bytes for each object in a backup, and a listing of the extents of each object that is migrating.

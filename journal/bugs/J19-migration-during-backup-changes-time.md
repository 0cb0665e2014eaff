# J19: a file that migrated during the backup got a new time at the restore

**Found by** its authors, as a limit; reproduced here.

**Cause.** The backup lists the objects before and after its snapshot, and took any difference for a write. An eviction is one too.

**Fix.** A file whose listings differ is unchanged if it had no writer in the snapshot, and has none and the same change time after the second listing.

**Test.** `test_migration_during_the_backup_keeps_the_modification_time` failed in 2 of 2 runs without the fix.

**Cost.** One `stat` for each such file.

**Open.** A file that had a writer when it migrated still gets a new time, because the base cannot show that no write preceded it. An adopted base still ignores a later truncation
([why](../migration-restore.md)).

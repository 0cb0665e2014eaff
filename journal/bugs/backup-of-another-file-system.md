# A scheduled backup destroyed the backup that a restore needed

**Found by** a model reviewer.

**How it showed.** After a loss of the metadata, the servers started a new file system, and `metadata backup` replaced the only backup with one of 440 bytes.

**Cause.** The command checked only that the old file was a backup.

**Fix.** It refuses to replace a backup with another file system id, or any while a restore awaits `metadata attach`.

**Test.** `test_backup_is_not_replaced_by_a_new_or_unattached_file_system`.

**Cost.** After creating a new file system on purpose, the operator must move the old backup.

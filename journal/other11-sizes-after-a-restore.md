# OTHER11: restored files had no exact size

**Found by** a model tester. `purge --max-size` skipped every restored file.

**Cause.** A file may have grown since the backup, so the restore marked its size as a lower bound, which only a truncation undid.

**Fix.** The [audit](loss22-moves-after-a-backup.md) of each restored file stores its real size. A file that has grown gets the restore's time as its modification time.

**Test.** `test_restored_files_get_their_size_and_lose_their_later_segments`.

**Cost.** That of the audit.

**What remains.** A file that was overwritten without growing keeps the backup's modification time, because the backup has no versions to compare with. Its change time is new.
`test_overwrite_after_the_backup_changes_the_modification_time` is expected to fail.

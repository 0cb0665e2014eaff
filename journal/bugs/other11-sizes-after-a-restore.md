# OTHER11: restored files had no exact size

**Found by** a model tester. `purge --max-size` skipped every restored file.

**Cause.** A file may have grown since the backup, so the restore marked its size as a lower bound, which only a truncation undid.

**Fix.** The [audit](loss22-moves-after-a-backup.md) of each restored file stores its real size. A file that has grown gets the restore's time as its modification time.

**Test.** `test_restored_files_get_their_size_and_lose_their_later_segments`.

**Cost.** That of the audit.

**Second fix.** The backup said nothing about the data. So a file that was overwritten without growing kept its modification time, and a file with a size but no data
gave `EIO` like a deleted one, unless the leader knew that it had never been written. `metadata backup` now lists all objects before and after the snapshot. The first list gives each inode a digest,
which the audit compares. The second shows which files had no data, if their change time is still that of the snapshot. Tests: `test_overwrite_after_the_backup_changes_the_modification_time`,
`test_files_with_a_size_but_no_data_read_as_zeros`, `test_unchanged_file_keeps_its_modification_time_through_a_drain`.

It costs 2 bytes in each inode. A backup needs the two lists in memory, 8 more bytes for each file, twice its size in its directory, and one request for each file with a size but no data.
With 10,000 files, a tenth of them without data, it took 0.35 to 0.44 s on a loaded machine, and 0.29 to 0.31 s before.

**Two regressions of the second fix,** both found by a model tester. Each gave an unchanged file a new modification time.

- A file without segments has no audit, so it kept its digest until a later restore without digests. The restore now clears it. Test: `test_digest_of_an_empty_file_does_not_reach_a_later_backup`.
- The digest included the objects that an earlier restore had left outside the layout. The audit now sums the [backup's records](loss22-moves-after-a-backup.md) of the objects in the layout.
  Test: `test_forgotten_segments_do_not_change_the_modification_time`. The time still changes if such an object is emptied between the backup's two lists.

**What remains.** Both symptoms, where no digests exist: after `metadata accept-loss`, and with a backup of an earlier release or one made while a group was offline.
The two tests that end in `after_a_backup_without_digests` are expected to fail.

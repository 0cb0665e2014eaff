# LOSS22: data that followed a move after the backup read as zeros

**Found by** a model reviewer. The manual listed it as a limit.

**Cause.** A restore forgets the move, so the layout maps the units to the sealed object, where they are holes. Truncations and
deletions after the backup had the same effect.

**Fix.** The restore stores in each inode the range of generations that it has undone. A read of a hole returns the object's
generation, and the client fails with `EIO` if that is in the range and is no move of the layout. Tombstones that exist at the
restore have the same effect. Such an object cannot be sealed again, which would replace its generation. The data itself cannot be
found again, because only the lost layout maps units to their new groups.

**Test.** `test_data_that_followed_a_move_after_the_backup_gives_eio`,
`test_data_deleted_or_truncated_after_the_backup_gives_eio_until_rewritten`.

**Cost.** 16 bytes in each inode for each restore, and 9 in each read reply. True holes of an affected object give `EIO` too. An
object whose move or truncation a restore has undone cannot leave a full disk.

**Second fix.** That evidence lay only on the disks, so zeros came back after a later truncation (it replaces the generation), after a drain
(catch-up copies no tombstones; a model tester found this), after an hour (tombstones expire), and for clients of earlier releases. The leader now audits each
restored file before its first open or truncation, and stores the lost ranges in the inode. A file that may have had data and has no object
counts as deleted. An old client cannot open a file with lost ranges. The fields in read replies and the refusal of seals are gone.
Tests: `test_lost_data_still_gives_eio_after_a_truncation_behind_it`, `test_deleted_file_still_gives_eio_after_a_drain`,
`test_deleted_file_gives_eio_without_a_tombstone`.

It costs 6 bytes in each inode, and after a restore one request for each object and one log write for each file; a first open waits for the file's disks.
Not measured.

**Third fix.** A deleted file whose tombstone was gone read as zeros if it had an object again, after a truncation that was pending in the backup, or after a write between two restores of one backup.
An object without data no longer counts if the backup has a truncation. And the audit gives each object of a deleted file the restore's stamp as its generation, which a later restore of that backup finds lost.
Tests: `test_deleted_file_gives_eio_if_the_backup_has_its_truncation`, `test_deleted_file_gives_eio_after_a_write_between_two_restores`. It costs one byte in each inode, and one write for each object of a deleted file.

**Fourth fix.** A model tester deleted a file, restored an older backup, wrote the file, and restored a newer one. The audit took each absent object for a hole, because another object existed.
A deletion that had reached only some disks had the same effect once its tombstones were gone. The backup now has a record for each object with data, in a table that the leader erases after the last audit.
A file counts as deleted if an object that was not truncated ends before its record.
Tests: `test_deleted_file_gives_eio_after_a_write_between_restores_of_two_backups`, `test_partly_deleted_file_gives_eio_without_a_tombstone`.

It costs about 60 bytes in the backup for each object, one scan for each step of an audit, and one erasure through the log for each object after a restore. Not measured.
Objects that `metadata attach --force` has given up now give `EIO` too, as do the true holes of their files.

**Fifth fix.** Without digests, an object's generation still shows a restore since the backup, because a restore raises it by 2^20 for each second. The audit's mark has such a generation,
as has a truncation that replaced it, so such a file now counts as deleted. The first test now passes without digests. True holes of a file that was only truncated or moved between the restores give `EIO` too.

**Sixth fix.** A leader repeats an unfinished deletion every 2 s on all current members, which renews its tombstones. But they expired after an hour without a leader, which is the usual state before a restore.
No tombstone now expires while its disk has no leader or is down, nor in the 10 minutes after that or after a restart.
Tests: `DeletionTest.TombstoneStaysWithoutALeader` and `StoreTest.RetainedTombstoneSurvivesTheCheckpointOfARestart`; `DeletionTest.TombstoneStaysUntilItsDeletionIsComplete` guards the renewal and the expiry.
Each retained tombstone takes 17 bytes of the index.

**What remained.** The interrupted deletion, where no digests exist and the tombstones are gone for another reason. The groups may move after the leader's last attempt and before the audit, because catch-up copies no tombstones;
the second test of the fourth fix is expected to fail there. Or the deletion was each disk's scan for orphans after the restore of an older backup, which no leader repeats.
Nothing then tells an absent object from a hole, and `EIO` for all of them would make every sparse file unreadable.

**Two regressions of the first fix,** both found by a model tester.

- A deleted file that was rewritten after a restore gave `EIO` for its true holes after a second one, because the tombstone stayed. A truncation
  to zero now removes it. A file that was overwritten without one keeps it. Test: `test_rewritten_deleted_file_keeps_its_holes_through_a_second_restore`.
- Every object that had ever been truncated refused its seal after a restore, which gave a false `ENOSPC`. The leader now sends the lost generations with the
  seal, and only those refuse it. Test: `test_file_truncated_before_the_backup_moves_off_full_disks`.

**Seventh fix.** Without digests, an absent object is now a hole only if the disk that answers would have its tombstone (`deletion_witnesses.h`): it was a member in the restored metadata and at the attachment,
and no disk has seen a restore that the metadata has missed. Otherwise the segment is a lost range, if that object has a stripe unit below the size. So dense files are unaffected, and the holes
of a sparse file give `EIO` only in those cases, which OTHER11 now lists.
Tests: `test_partly_deleted_file_gives_eio_without_a_tombstone` and `test_absent_object_is_a_hole_only_with_a_witness`. It costs one record for each group at an attachment.

It assumes that a disk which leaves a group and is synced in it again gets a repeated deletion, every 2 s, before the metadata is lost.
Rejected, on paper: copying tombstones in a catch-up is exact, but they are per disk, so each group's backfill would copy all of them, and those of orphans would still expire.
Marking all objects before deleting any doubles the writes of every deletion.

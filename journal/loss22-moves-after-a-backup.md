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

**What remains.** Zeros are still returned to clients of earlier releases, for a file whose tombstones had expired at the restore
(an hour), and after a later truncation into the affected object. `test_lost_data_still_gives_eio_after_a_truncation_behind_it`
shows the last, and is expected to fail.

Catch-up copies no tombstones, so a deleted file also reads as zeros once its group has moved to other disks. A model tester found
this; `test_deleted_file_still_gives_eio_after_a_drain` is expected to fail. A fix needs tombstones in the catch-up protocol, and was not tried.

**Two regressions of this fix,** both found by a model tester.

- A deleted file that was rewritten after a restore gave `EIO` for its true holes after a second one, because the tombstone stayed. A truncation
  to zero now removes it. A file that was overwritten without one keeps it. Test: `test_rewritten_deleted_file_keeps_its_holes_through_a_second_restore`.
- Every object that had ever been truncated refused its seal after a restore, which gave a false `ENOSPC`. The leader now sends the lost generations with the
  seal, and only those refuse it. Test: `test_file_truncated_before_the_backup_moves_off_full_disks`.

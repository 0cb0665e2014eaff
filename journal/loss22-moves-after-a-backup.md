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
object that was sealed or truncated before a restore cannot leave a full disk.

**What remains.** Zeros are still returned to clients of earlier releases, for a file whose tombstones had expired at the restore
(an hour), and after a later truncation into the affected object. `test_lost_data_still_gives_eio_after_a_truncation_behind_it`
shows the last, and is expected to fail.

# WRONG45: a second restore gave `EIO` for the holes of a rewritten file

**Found by** a model tester. A file grew after the backup and was deleted. After the restore it was rewritten with a hole, backed up and restored again.

**Cause.** A truncation to zero removes the tombstone only from the disks of the restored layout. The disks of the forgotten segments kept theirs, and the second audit took them for a new deletion.

**Fix.** A tombstone keeps the stamp of the first restore after it. The audit ignores those that a restore before the backup has undone.

**Test.** `test_tombstones_of_forgotten_segments_do_not_reach_a_second_restore`.

**Cost.** 7 bytes in a `DataEndReply`.

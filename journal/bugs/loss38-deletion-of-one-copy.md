# LOSS38: after a restore, a file whose deletion had reached one copy later read as zeros

**Found by** a model tester. A storage server stopped, files were deleted, and the metadata was lost before the failover. After the restore the files were intact on one copy, and zeros after that server's restart.

**Cause.** The restore disables tombstones, so the merge did not spread the deletion. It did not copy the object back either, because it ignores extents from before the disk's complete epoch.
The audit found the object on the primary and stored no lost range. The next backfill dropped the only copy.

**Fix.** In a merging epoch of a restored group, a member copies extents of any epoch from the primary. The primary copies them from a synced member if it has the file's disabled tombstone.

**Test.** `test_deletion_that_reached_one_copy_leaves_equal_copies`.

**Cost.** The merge copies those objects before the group serves. Not measured.

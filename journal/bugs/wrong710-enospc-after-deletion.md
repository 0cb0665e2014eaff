# WRONG710: `ENOSPC` just after the only file had been removed

- **Found by** a model tester. The error lasted for about 0.1 s.
- **Cause.** The leader refused an allocation from the disks' last reports, although a deletion was pending or had ended since.
- **Fix.** `TrashReclaimer` already lets a request wait until a measurement of its disks confirms the lack of space, and counts the bytes of the files that it has deleted.
  It now does so after any deletion or truncation that concerns a disk with under a quarter free.
- **Test.** `history/test_enospc_after_space_is_freed.py`, and `EqualDisksTest.WriteWaitsForTheSpaceOfARemovedOrTruncatedFile`.
- **Cost.** The first true `ENOSPC` after a deletion comes about 0.1 s later.
- **What remains.** No request waits for the deletion of a migrated file's chunks, or for a deletion that an earlier leader logged.

# LOSS704: a returned disk's unreadable copy replaced the restored one

**Found by** a model tester.

**Symptom.** A disk got four bad blocks and failed its writes. Its data was restored elsewhere, and `fsck` passed. The disk returned by itself and took
its groups and members back. After the loss of one other server, a file gave `EIO`, for replicas and for chunks.

**Cause.** A backfill compares versions, and the audit of a member compares listings. Neither reads data, so the restored copy was deleted on the evidence of an index.

**Fix.** A copy is read before it displaces another.

- Replicas: a member that had objects at the start of its epoch reads and repairs them before it reports its backfill, if the group has two full copies
  without it. That also covers drains and rebalancing to a disk with an old copy. Beside an unfinished replacement it does so if the disk has failed.
- Chunks: an incomplete member reads each of its old chunks that a previous disk has too. A damaged one keeps the member incomplete until it is rebuilt.

**Tests.** `RepairTest.DamagedCopyOfAReturnedDiskDoesNotDisplaceTheRestoredOne` (a data block and an index page),
`ChunkRepairTest.DamagedChunkOfAReturnedDiskDoesNotDisplaceItsRebuiltCopy`, and `tests/finds/scripts/operator/test_returned_failed_disk_displaces_restored_copy.py`, also with `--chunks`.

**Cost.** A disk that returns after its repair reads all that it takes back, as the repair job. The data has full redundancy meanwhile. A move whose epoch changes halfway
reads its new copy once more.

**Missed at first.** Only the server's process remembered the failure, so a disk that returned by a restart during its repair was synced without a read
(`test_restarted_failed_disk_displaces_partial_copy.py`). The leader now records a reported failure in `DiskInfo::has_failed`, until the disk is up and each group that it left has two full copies
(`FailureIsKeptAcrossARestartUntilTheGroupHasTwoCopies`). Those groups count one full copy until the read or the replacement ends.

**Not verified.** A disk that has reported no failure, or that displaces no replacement, is synced without a read. Reading first would keep its groups on one copy for
hours after each reboot. The scrub finds such damage, as on a disk that never left.

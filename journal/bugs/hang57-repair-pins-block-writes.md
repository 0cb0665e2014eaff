# HANG57: a repair on a nearly full disk blocked all writes

- **Found by** a model tester. With disks over 90% full under random overwrites, `fairfs fsck` on a damaged disk did not return, and the overwrites
  waited until the test ended, in 6 of 14 runs.
- **Cause.** `VerifyPage` held the zone pins of its plan while it wrote the good copy. If the overwrites had used up the other free zones by then, that
  write waited for the zones that it pinned itself. A repair that a client's read starts takes the same path.
- **Fix.** `VerifyPage` reads all of its batches, releases the pins, and then repairs. `Defragmenter::RewriteRuns` also held pins during its writes, and
  `UncommittedCopier::CopyWindow` during those of a peer. Both now release them first.
- **Tests.** `RepairTest.RepairOnANearlyFullDiskDoesNotBlockOverwrites`, whose scrub times out without the fix, and
  `history/test_repair_on_nearly_full_disk_blocks_writes.py`. The other two call sites were found by reading, and no test shows a hang in them.
- **Cost.** The repairs of a page start after its last read, which covers at most 32 batches.

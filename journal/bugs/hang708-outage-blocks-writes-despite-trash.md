# HANG708: one dead server stopped all writes although the trash filled the other disks

- **Found by** a model tester, in the fix of LOSS614.
- **Cause.** The dead disk's free space hid the pool's deficit, and made the placement fail with kUnavailable. Only kNoSpace asked the trash for space.
- **Fix.** A write that waits sets a `SpaceDemand` too, if the disks that are up span two failure domains and only lack space (`FindOutageDemand`), or if its group could move only to a disk that is down. An outage without such a write still deletes nothing.
- **Tests.** `test_outage_blocks_writes_despite_trash.py` and `TrashReclaimerTest.WriteDoesNotWaitForEmptierServersThatAreDown`.
- **Cost.** Writes during a short outage can delete trash on the full disks, in steps of 1% of a disk, which waiting would have kept.

# HANG7: damage that should be harmless stopped a group or a disk

- **Found by** a model tester. It took a lost page on each member, one bad sector in a superblock copy or the log, or one bad block in the latest
  checkpoint.
- **Cause.** No damaged member was demoted without an intact survivor. Both superblock copies were read with one request, and any read error ended the
  replay. A gap in the checkpoint's own frames counted as lost records.
- **Fix.** The first damaged member backfills the others, which keep the objects that it lacks, and is demoted next; a page that both have lost
  becomes `EIO`. The copies are read separately, and a few unreadable log blocks count as damaged. The manifest lists its checkpoint's frames.
- **Tests.** `RepairTest.MembersWithDifferentLostPagesRepairEachOther`, `PageThatBothMembersHaveLostCostsOnlyItsOldData`;
  `StoreDamageTest.OneUnreadableSectorOutsideTheRecordsCostsNothing`,
  `DamagedBlockOfTheLatestCheckpointIsNoLossOfRecords`.
- **Cost.** A bad sector in the replayed log delays the start by 10 s. The manifest has a new field.

A model tester found two more bugs in this fix.

- **A full restart with a lost page on each member destroyed an intact copy.** One map update ended the merge and demoted a member, which therefore
  never recorded that its copy was complete. A synced member now records that when its own merge ends. The record was in memory at first, and
  [is now on the disk](loss12-placeholder-overwrites-copy.md#copies-with-another-digest). Tests: `RepairTest.MembersRepairDifferentPagesThatTheReplayFindsLost`, and
  `MutualRepairOfLostPagesSurvivesASecondRestart`, which restarts either member or both, twice, before the repair can end.
- **Reads got `EIO` while the members repaired each other.** The only synced member answered although the other had the data. The error is now
  retryable while the group has another member. Cost: the `EIO` of a page that is really lost comes only after the backfill. Test:
  `test_two_damaged_pages_give_eio.py`.

# LOSS12: the placeholder of a lost index page overwrote the only intact copy

- **Found by** a model tester. A drain of a disk with damaged pages, or a restart of its partner, left files with `EIO` on both copies if a job
  appended to them.
- **Cause.** A backfill took the placeholder from the primary although another synced member had the data. The intact copy could restore it only while
  its digest equalled the lost page's, and the append changed that digest.
- **Fix.** A backfill takes a placeholder only from the only synced member. The primary loads the page before it starts a change, so no member applies
  a change that the primary cannot. `CopyHistory` also recognizes a copy by the digest that it had before the live writes of its backfill, and by
  having missed no committed write.
- **Tests.** `RepairTest.DrainOfADiskWithALostPageCopiesFromTheIntactMember`, `ReturningDiskRestoresALostPageDespiteAnAppend`.
- **Cost.** A write to an object whose page is not cached reads the page before it is replicated, not meanwhile. Not measured.

## Copies with another digest

- **Found by** a model developer and a model tester. The primary applied an append that the secondary could not, and crashed; or a member restarted during a mutual repair.
- **Cause.** The proof that a copy was complete needed an equal digest, or state in memory.
- **Fix.** Each committed write is on every member of its epoch. So a backfill merges the object from all holders that are up (`MergeHolders`), and the placeholder covers only
  the memberships without an intact copy. A former member restores it if its complete epoch is that epoch, and it has never opened an old image. The store remembers
  which objects lost extents to a backfill, so one removal no longer disqualifies the whole group.
- **Tests.** `RepairTest.PrimaryThatCrashesAfterAnAppendRestoresALostPage`, `LostPageIsMergedFromTheFormerMemberAndTheReplacement`,
  `MutualRepairOfLostPagesSurvivesASecondRestart`; `OldImageDoesNotRestoreALostPage` guards the proof.
- **Cost.** New fields in the manifest, the map and a reply. A new group logs one more record. Not measured.
- **Failed attempt.** The first version let the former member restore every range. A write that is retried after a failover keeps its old version, so the placeholder
  replaced it, and the former member then restored the range without it. Such ranges now accept only an equal digest. Keeping the replacement's data instead is
  unsafe, because a retry can also deliver a write that a later one has overwritten.
- **Second failed attempt.** The only full copy gave a retried write a new version if its range was unchanged. A model tester showed that this hides a later write which
  only the failed disk had, and whose retry is acknowledged after a merge (`test_retried_write_hides_later_acknowledged_write.py`). That is worse than `EIO`, so it was undone.

## Retried writes, and data that the replacement has copied

- **Cause.** Those ranges gave `EIO` if the former member was offline when the placeholder was copied. The replacement had the data, but could not know whether it was the latest.
- **Fix.** No version changes. A replacement that joins without an object of the group logs an `EmptyJoinRecord`, so its older extents are all from the primary. With each retry, the primary says
  whether the write is still the latest of the earlier epochs. If not, or before extents of another disk, the replacement logs a `StaleObjectRecord`. For every other object it keeps its extents, and the
  placeholder fills only the gaps. A backfill also no longer asks for the version of a lost page, which gave such an extent another version on the next copy.
- **Tests.** `RetriedWriteTest.SurvivesALostPage` and `SurvivesALostPageAfterARestartOfTheReplacement`.
- **Cost.** Two new records and a manifest field in disk format 3, and a field in `ReplicateRequest`. A replacement logs one more record, and one before each overwritten retry.

## Overwritten retries, and a replacement with an old copy

- **Cause.** Each older extent of such a replacement counted as a write that the former member might lack, so only an equal digest restored its range.
- **Fix.** The disk with the lost page sends its committed versions, and the former member restores the ranges whose extents are below them. Before an overwritten retry, the
  primary copies its aligned 1 MiB to the replacement (`CheckWholeWindow`), so the retry changes nothing there and the object does not become stale.
- **Tests.** `RetriedWriteTest.FormerMemberRestoresTheWriteThatOverwroteIt`, `OverwriteDuringTheFailoverSurvivesALostPage` and `FormerMemberRestoresALostPageIfTheReplacementHasAnOldCopy`.
- **Cost.** A field in `ListExtentsReply`. An overwritten retry waits for that copy and one more attempt.
- **Left at that time.** A write in doubt on a replacement with an old copy or after a merge of holders, and any segment whose first replacement is offline too.
  No single disk then has all writes, and the map forgets the past memberships once two copies are synced.

## Waiting for the offline holders

- **Cause of the rest.** The placeholder made the replacement synced, so the map forgot the memberships that `MergeHolders` needs, although all their disks came back.
- **Fix.** If a membership has no intact copy online and one of its disks may return, the backfill skips the object and fails its pass, which repeats. It still copies the placeholder
  if that is epoch-bounded throughout and one offline disk is known to restore it: the controller marks a past member as synced only if it has reported that epoch as complete. A drain of
  the offline disks, or new disks in their slots, end the wait.
- **Tests.** `RetriedWriteTest.RepairOfALostPageWaitsForAFailedReplacement` and `DrainOfTheFailedDisksEndsTheWaitForALostPage`.
- **Cost.** Meanwhile the group counts as having one full copy, although the replacement has every other object, and writes to that object wait.
- **Rejected.** Always waiting is simpler, but makes the replacement's own writes unreadable while the former member is down, which `LostPageIsMergedFromTheFormerMemberAndTheReplacement` forbids.
- **What remains** is [LOSS720](loss720-page-lost-during-rewrite.md).

# LOSS45: a merge restored a write in a stripe unit that had moved

- **Found by** a model reviewer, who looked for the cause of [LOSS44](loss44-defragmentation-hides-write.md) elsewhere. In the simulator, a write reached only the primary, which failed. A move then
  gave its unit to another group, and the survivor was destroyed. After the merge, the write's retry was acknowledged but never visible, and a client with the old layout read
  that write instead of a later one.
- **Cause.** A sealed object trusted that the seal had reported all of its data. But a merge whose primary has an older complete epoch adds that disk's uncommitted writes.
- **Fix.** Such a merge sets the group's `uncertain_epoch`. For data of up to that epoch, a read with an old layout is refused, and the reply to a retry tells the client to repeat it with
  the current layout and the same identity.
- **Tests.** `MovedUnitTest.RetriedWriteFollowsTheMove` and `ReadWithTheOldLayoutFollowsTheMove`.
- **Cost.** A field in the cluster map and one in `WriteReply`. Those requests need a metadata leader, and such a retry can end with an unknown outcome if its file was both moved and truncated.
  A client of an earlier release ignores the field in the reply. Read-ahead in log order names no generation, so it falls back to ordinary reads for such data in a moved or truncated object.
- **Failed idea.** Refusing seals during a repair would stop moves off full disks for its whole duration.
- **Regression.** The first version also gave an unknown outcome after a truncation alone; 3 of 2,000 simulator seeds showed it. The client now acknowledges the stored write unless a move has
  sealed its group: `RestartTest.RetryAfterAMergeIsAcknowledgedIfATruncationRemovedItsSegment`.
- **The checker** did not know that unknown outcome until seed 40 of `--move-pressure` met it, after four power losses of the cluster. See [OTHER480](other480-retry-after-merge.md).

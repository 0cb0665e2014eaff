# LOSS604, LOSS605 and J5: `accept-loss` misjudged what survives

Model testers found the first two on real processes. J5 was a gap that [the model](../retirement.md) noted.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| LOSS604 | One server died during another's restart. After `accept-loss`, reopened bases gave `EIO`, although every write was online | `lost_version` was set unless a present synced member was up. Past memberships were ignored, and an old image counted as a full copy | `RecordLostEpochs` records a loss only if some membership has no intact copy online, by the rule that plans ordinary merges |
| LOSS605 | Both disks of a group were destroyed. A former member's copy then replaced newer migrated data without an error | Stored data wins over a base, and only the lost disks had the eviction record | The loss also records `first_intact_epoch`. Inside a base whose record the object lacks, earlier extents count as unwritten (`MayPrecedeBase`). A retired unit then reads from the base, and any other gives `EIO` |
| J5, commit | A base that committed just after its group had failed was never retired, so units that no one had written gave `EIO` | The new base began with `retired_end` 0 | It inherits the retired prefix of the bases that it replaces |

The rule of LOSS605 also applies to the other users of stored extents. The worker neither takes them for overwrites nor inherits their holes or data end, and its eviction then removes them.
The defragmenter gives them no new version. A layout from before the loss and a read in log order are refused.

**Tests.** `LostGroupTest` in `tests/simulation/migrated_write_test.cc`: `AcceptedLossOfOneMember...`, `OldCopy...` and `BaseWhoseEvictionNeverEnds...`; and the scripts of both ids.

**Costs.** Four bytes for each group in the map, and a flag in each request. Data of a lost epoch is not defragmented or read in log order.
If the only surviving full copy is an old image, reopened units now give `EIO` where they could return the base's older bytes.

**Rejected.** Keeping each object's snapshot version in the base would be exact, but takes 16 bytes for each group of each base, and existing bases lack it.
Sending all evictions again needs a scan of every layout while the group waits.

**Still open** (LOSS721, `KnownIssueWriteToAnotherGroupExposesTheUnitsOfALostOne`). A reopening covers every group that the leader takes for available. So if both disks of one fail about a second before a write to another group of that base, or at any time after it, the units
of the lost group give `EIO`. A reopening for each group would end both cases, but logs the layout up to 512 times for one base.

## An old copy undid a truncation

**How it showed.** A former member had left before a truncation. After `accept-loss`, a writer saw the old size, and the old bytes in a later hole.

**Cause.** Only the lost disks had the truncation's hole, and `MayPrecedeBase` applies only inside a base.

**Fix.** See [the replay of truncations](loss605-wrong714-replay-of-truncations.md). No new segment uses a group with an accepted loss, which may have the object of a removed segment.

**Tests.** `LostGroupTest.{OldCopyDoesNotUndoTheTruncationOfAClosedFile, NewSegmentDoesNotInheritTheOldCopyOfARemovedOne}`, and `restore/accept_loss_undoes_truncation`.

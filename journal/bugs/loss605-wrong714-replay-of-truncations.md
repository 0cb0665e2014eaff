# LOSS605, WRONG714: an old copy predated a truncation

**Found by** model testers.

**How it showed.** After `disk accept-loss`, a former member's copy undid a truncation if the file had a writer, had grown again, or was then restored.
The [first fix](loss604-loss605-j5-accepted-loss-misjudges-copies.md) truncated a closed file again at its next open, and that new generation made the restore of an earlier backup give `EIO`.

**Cause.** Only the lost disks knew of the truncation, and of its order among the writes.

**Fix.** A truncation's reply has the group's version, and the leader logs it with the size (`Table::kTruncationHistory`). After a loss, the group refuses reads and writes
until `TruncationReplayer` has listed its objects and written each truncation again, as a hole with that version. Writes commute, so the hole removes exactly the older bytes. It changes no generation,
and precedes every later backup. An exact size counts as a truncation too, which covers those of earlier releases. `TrimOldData`, its selection of objects and its field in the inode are deleted.

**Tests.** `LostGroupTest.OldCopy{DoesNotUndoTheTruncationOfAFileWithAWriter, DoesNotFillTheHoleOfAFileThatHasGrownAgain, KeepsTheWritesThatFollowedATruncation, ServesNothingUntilANewLeaderHasReplayedTheTruncations}`,
`LostGroupRestoreTest.{OldCopyDoesNotUndoATruncationOfTheBackup, OpenForWritingAfterTheBackupKeepsAFileThatHadAnOldCopy}`, `restore/accept_loss_undoes_truncation --open` and `restore/open_after_accept_loss_damages_restore --old-copy`.

**Costs.** Each truncation reads and writes one more record, with 24 bytes for each group and each rising size. The map has 8 more bytes for each group. After `accept-loss`, a group waits until the leader has read the inode of each of its objects.
That needs a direct connection to its synced members, and was not measured at scale.

**Limits.** Release 0.4.0 kept no history, so its truncations are covered only by an exact size. A group keeps 8 truncations of rising size for each file. It first drops those that share an epoch with an earlier one, which only an old disk image can have missed.
At first it then dropped the oldest, and a model tester brought back truncated data with nine extensions in nine epochs (`history_forgets_first_truncation`). Entries of different epochs now stay until the file has 16,384, and the first always does.

**Changed in review.** The first version sent the holes through the write pipeline. A backfill could then discard one as uncommitted, and an epoch change could leave one on a single member, because both go by versions.
Now the leader sends them to each synced member, and no backfill starts before the replay has ended. That delays the second copy by the replay.

**Rejected.** Comparing generations: a write does not raise one, and a truncation skips objects. Filtering in each read: sizes, migration and backups would each need the rule.

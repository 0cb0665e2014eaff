# WRONG741: after a restore, migration turned lost data into zeros

- **Found by** a model tester. A file was rewritten with `O_TRUNC` after the backup, or its units moved off a slow server. After the restore, the units that the layout could not find gave `EIO`. Once the file had migrated, 15% to 41% of its blocks read as zeros, and `fsck` passed.
- **Cause.** `SegmentReader::SnapshotObject` dropped an object's data in the units of other groups only if the layout had moves. A restored layout has forgotten the move or the reallocation. So those ranges became data ranges of the base, and were read from the layout's group, which had holes there.
- **Fix.** The snapshot always keeps only the units of the object's own group. The others remain holes of the base, which give `EIO` inside a lost range.
- **Elsewhere.** `BaseAuditor` tested only the first offset of an extent for its group, and now tests each unit. That is from reading; the tester's three attempts to show it gave only `EIO`, and it has no test. `RangeSnapshot::data_bytes` still counts the foreign units. The eviction does free them, and its other use concerns bases with inexact holes, which the leader refuses for a file with lost ranges.
- **Test.** The scripts `operator/migration_after_restore_*`. The first runs in CI, in 10 s. A version in the simulator also passed without the fix, because none of the rewritten blocks after segment 0 was found in a restored group; it was dropped.
- **Cost.** One lookup of a group for each stripe unit of a snapshot.

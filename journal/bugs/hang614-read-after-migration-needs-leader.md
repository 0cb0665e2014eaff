# HANG614: without a leader, an open file was unreadable once it had migrated

- **Found by** two model testers. They read a file, let it migrate and stopped the metadata servers. The next read waited for the whole outage.
- **Cause.** An evicted object refuses a layout without its base. The client then dropped the layout, and only the leader had the new one.
- **Fix.** The client keeps a refused layout. If a reader has waited 1 s for the leader, `RecoverLayout` asks each group of the segment for its eviction records, which name only committed bases.
  It asks the disks for the description of each unknown base, and adds that to the layout. The groups check the result as they check any layout, so safety does not depend on the delay.
  - After an [expiry](../expiry.md), a group also refuses the old `map_version`. One object keeps each base's record, so the version rises only if every group has answered and every base was found.
  - A truncation or a move since the cached layout ends the recovery.
  - The leader deletes a replaced base only once some object names its successor.
- **Rejected.** Telling the clients of each commit would make evictions wait for every reader, and would not help one that is cut off.
- **Tests.** `LayoutRecoveryTest`, `history/read_after_migration_needs_leader` and `migration/read_waits_for_leader_after_migration`.
- **Cost.** The first read of each such segment waits up to 1 s, and 2 s more for a silent server. A record does not name its code sets, so the client asks disks, 64 at a time, until one has a chunk: on average
  a third of them for the smallest base. That was not measured on a large cluster. A recovered layout shows no retired range, so its reads keep asking the groups until the leader supplies another.
- **Still open.** A model tester saw reads without a leader time out after another client's truncation (`KnownIssueReadAfterATruncationWaitsForALeader`). Only the leader knows how far the truncation has clipped a base.
- **Limit.** After an expiry, a recovery needs all groups of the segment.

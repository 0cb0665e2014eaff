# LOSS708: a restore deletes migrated data beside a former member's old copy

Found by a model tester, in an attempt on WRONG711's fix. Earlier releases return the old bytes too.

**How it shows.** Data is backed up and then migrates. Its group is lost, except for a former member's old copy. After `accept-loss` every block is right.
After a restore, 80 to 176 of 304 blocks are old, the chunks are deleted within a minute, and `fsck` passes.

**Cause, by reading.** `RestoreAuditor::AuditBases` looks for later bases only in a segment with bases, evictions or a shorter object. An old copy of the same size has none of these.

**State.** Open, and no fix was tried yet. Proposed: also audit a segment whose group has a recorded loss since the backup, or whose extent digest differs from the backup's.

**Test.** `restore/restore_drops_base_beside_old_copy`, an expected failure.

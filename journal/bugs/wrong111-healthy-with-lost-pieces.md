# WRONG111: `status` was healthy while a copy lacked blocks

- **Found by** a model reviewer, in [the journal of LOSS31](loss31-transient-error-in-repair.md). After a repair from a damaged block, `status` said `healthy`, which means two full copies.
- **Cause.** A member with lost pieces counts as synced, and only its own store knew of them.
- **Fix.** Each disk reports how many objects of its groups have lost pieces. `status` names the disk and is `degraded` until they are restored, overwritten or deleted.
- **Test.** `test_block_that_a_repair_could_not_read_degrades_the_cluster`.
- **Cost.** `SlotStatistics` has one more field. `status --wait` times out while a block is lost for good, so the operator must first delete or overwrite what `fsck` reports.

# OTHER601, HANG615: the rebalancer and the check of a drain ignored chunks (fixed)

- **Found by** model testers. Groups moved to the disks that were fullest of chunks, without end. A drain was accepted although its chunks fitted only on flash, or in a rack that they may not use.
- **Cause.** `PlanMoves` added up only replica groups. `CheckSpaceToDrain` placed only groups, and otherwise compared the free space of all pools.
- **Fix.** The status has each disk's chunk bytes and each set's member size. `PlanMoves` starts from the former. The check places every member that must leave, by the leader's own rule.
- **Cost.** Eight bytes in the status for each disk and used code set.
- **Tests.** `RebalancerTest.MovesNoGroupToADiskThatIsFullOfChunks`, `limits/rebalancer_moves_groups_to_full_disks`, `restore/rebalance_fills_the_fullest_disks` and `restore/drain_counts_flash_as_room_for_chunks`.

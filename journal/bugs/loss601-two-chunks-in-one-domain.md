# LOSS601, LOSS602: several chunks of a stripe in one failure domain, while `status` was healthy (fixed)

- **Found by** model testers. During a rebalancing, or a repair beside a move, one failure lost 1+1 data. After racks were named, migration put three chunks of 4+2 in one rack and dropped the two copies.
- **Cause.** A replacement was compared only with the other members' new disks, not with those that their chunks were still on. Nothing else looked at failure domains after a table was built,
  and a plan that failed for lack of domains was recorded as balanced.
- **Fix.** `CountMembersByDomain` counts each member in the domains of all its holders.
  - Moves, repairs, drains and returning disks share one `JoinRule`: no replacement puts more members in one domain. A repair may therefore stay in a domain that is already shared.
  - Members that share a domain move apart at once, also if an earlier release left them so, and also if that only spreads them (2+2+2 instead of 3+2+1).
  - The worker skips such a set, and the leader refuses to begin or commit a base in it. A default code narrows when the active disks, up or down, span too few domains.
  - `status` and `fsck` report shared domains, and a used code with too few domains, from the map alone. `status --wait` waits for pending moves.
- **Cost.** A repair whose only free domain is being left by a move waits for that move. `status --wait` takes 30 s longer after a change of disks that hold chunks.
  A chosen code with too few domains stops migration, and the cluster is degraded until the data is encoded again.
- **Tests.** `ChunkPlacementTest` lists the disks' chunks at every step, with added servers, replaced disks, drains, and changed racks and pools. The scripts are in `tests/finds/bugs.txt`.
  `migration/rebalancing_puts_two_chunks_on_one_server` relied on `status --wait` returning before the moves, and now waits for `healthy` instead.

# LOSS603: chunks were never rebuilt or drained after their disks changed the pool (fixed)

- **Found by** two model testers, who corrected a wrong `rotational` flag with `pool = "capacity"`. Three failures in turn then lost files.
- **Cause.** A code table took targets only from the pool in which it was created. If flash remained there, all chunks moved to it.
- **Fix.** `ListTablePools` lets a used table follow its disks if they join the default capacity pool, or leave too few domains behind. Repairs, drains, returning disks and the rebalancer use those pools.
  While the disks are in several pools, nothing is rebalanced.
- **Rejected.** Following the majority of members never triggers in a rolling change, because each moved disk is emptied first. A new table at each step would multiply the size of the map.
- **Cost.** A slow renaming of the default pool still empties the first disks into the others, and fills them again afterwards.
- **Tests.** `ChunkPlacementTest.ChunksAreRebuiltAndDrainedAfterTheirDisksHaveChangedThePool`, and the two scripts.

# WRONG601: the checks missed a base that had lost all of its chunks (fixed)

- **Found by** two model testers. After more than m disks were replaced and their loss accepted, files gave `EIO`, `status` was healthy and `fsck` found nothing.
- **Cause.** All checks learned of a base from its surviving chunks.
- **Fix.** The leader lists the committed bases (`ListBasesRequest`).
  - An incomplete member whose set has no complete first or parity member asks for that list, and stores a chunk of lost blocks for each base that no disk knows. The existing counts then include it.
  - Until then, `status` counts at least one lost stripe for such a set, and uses the last reports of its previous disks.
  - `fsck` and `find --damaged` look up one chunk of every stripe, and all of them if that one is absent or the set has changed.
- **Limit.** A base that vanished without a change of its set, or that an earlier release has already forgotten, shows in `fsck` and `find --damaged`, but not in `status`.
- **Cost.** The listing reads every base on the leader, once for `fsck` and once for each such member. `find --damaged` sends one more request for each stripe.
- **Tests.** `ChunkPlacementTest.BaseWithoutAnyChunkCountsAsLostUntilItsFileIsDeleted`, `history/checks_hide_lost_migrated_files` and `restore/checks_miss_file_without_any_chunk`.

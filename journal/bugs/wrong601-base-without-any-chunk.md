# WRONG601: the checks missed a base that had lost all of its chunks (fixed)

- **Found by** two model testers. After more than m disks were replaced and their loss accepted, files gave `EIO`, `status` was healthy and `fsck` found nothing.
- **Cause.** All checks learned of a base from its surviving chunks.
- **Fix.** The leader lists the committed bases (`ListBasesRequest`).
  - An incomplete member whose set has no complete first or parity member asks for that list, and stores a chunk of lost blocks for each base that no disk knows. The existing counts then include it.
  - Until then, `status` counts at least one lost stripe for such a set, and uses the last reports of its previous disks.
  - `fsck` and `find --damaged` look up one chunk of every stripe, and all of them if that one is absent or the set has changed.
- **After a restore.** The chunks of a file that was deleted after the backup vanish without a change of their set. `VanishedBases` compares the restored bases with the listing of the chunks,
  and when the audit ends, marks the members of each base that has none as incomplete. Until then `status` reports that restored files may have lost their chunks.
  - Marking them in each file's audit was rejected: it changes the map once for each file, and the leader does not list the bases of a file until its audit has ended.
  - The first attempt missed a table without any chunk, which a restore leaves unused. It also left `status` healthy for the 10 s between the audit's passes.
- **Limit.** A base that an earlier release has already forgotten shows in `fsck` and `find --damaged`, but not in `status`.
- **Cost.** The listing reads every base on the leader, once for `fsck` and once for each such member. `find --damaged` sends one more request for each stripe.
- **Tests.** `ChunkPlacementTest.BaseWithoutAnyChunkCountsAsLostUntilItsFileIsDeleted`, `ExpiryTest.RestoredBaseWithoutAnyChunkCountsAsLostUntilItsFileIsDeleted`,
  `history/checks_hide_lost_migrated_files`, `restore/checks_miss_file_without_any_chunk` and `restore/status_misses_base_without_any_chunk`.

# OTHER361: a read of overwritten migrated data waited for a dead writer

- **Found by** the [random runs with migration](../migration.md): a read without a hole waited 9 s. Two of 10,000 seeds of the [audit](../audit.md#sixth-audit-pools-codes-and-migration) probably met it too. The bytes were right.
- **Cause.** A reply's `hole_end` covered both the holes of truncations and the ranges that the base fills. So each zero before it counted as a hole, and the read waited for a round, which waited for the dead writer's session.
- **Fix.** Inside a base, `hole_end` covers only the holes of truncations. The client adds the unwritten ranges that the base does not fill.
- **Tests.** `ZeroBesideMigratedDataDoesNotWaitForADeadWriter` and `MergeBaseDataTest`.
- **Cost.** The field's meaning changes with wire format 5.

# OTHER361: a read of overwritten migrated data waits for a dead writer (open)

- **Found by** the [random runs with migration](../migration.md): a read without a hole waited 9 s. Two of 10,000 seeds of the [audit](../audit.md#sixth-audit-pools-codes-and-migration) probably met it too. The bytes were right.
- **Cause.** A group's reply does not list the holes of truncations. So [a zero that may be one counts as a hole](../base-reads.md#merging-and-decoding), and the read waits for a round, which waits for the dead writer's session.
- **Remedy, not built.** A reply that lists those holes.
- **Test.** `KnownIssueZeroBesideMigratedDataWaitsForADeadWriter`, which is expected to fail.

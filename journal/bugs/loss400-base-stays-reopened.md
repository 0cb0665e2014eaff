# LOSS400: a reopened base without a later write depended on its former group

- **Found by** the [audit](../audit.md). A migrated file got an append, which a truncation removed. A second `fairfs migrate` encoded nothing. After two servers were lost, the last MiB gave `EIO` although its chunks were intact.
- **Cause.** The append had [reopened](../retirement.md) the base, so the lost group might have held a write. The planner replaced a base without overwrites only if its eviction had been incomplete.
  Automatic migration finds its work by the data on the disks, and there was none.
- **Fix.** The command replaces every base that is not fully retired. A reopening, and a truncation that leaves a reopened base, also log a `RewriteRecord`. After 20 s, `BaseRewriter` has a worker replace each reopened base
  that has no overwrite. A truncation cannot end the reopening itself, because a client that has the reopened layout may write at any time; only a new base fences it.
- **Tests.** `MigrationRetiresABaseWhoseOnlyLaterWriteWasTruncated` and `AutomaticRetirementTest`.
- **Limit.** A base that 0.4.0 has left in that state has no such record, and needs `fairfs migrate`.
- **Costs.** One record and one snapshot of the segment for each reopening. A failed write makes its whole base migrate again. Until then, and with `automatic = false`, the base depends on its group, as it does after a successful write.

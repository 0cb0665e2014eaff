# LOSS400: a reopened base without a later write depends on its former group (narrowed)

- **Found by** the [audit](../audit.md). A migrated file got an append, which a truncation removed. A second `fairfs migrate` encoded nothing. After two servers were lost, the last MiB gave `EIO` although its chunks were intact.
- **Cause.** The append had [reopened](../retirement.md) the base, so the lost group might have held a write. The planner replaced a base without overwrites only if its eviction had been incomplete.
- **Fixed.** The command replaces every base that is not fully retired.
- **Still open.** Automatic migration finds its work by the data on the disks, and there is none. Only the leader knows of a reopening whose write has failed, so a fix needs a list of reopened bases there. That was not tried.
  A truncation cannot end the reopening, because a client that has the reopened layout may write at any time; only a new base fences it.
- **Tests.** `MigrationRetiresABaseWhoseOnlyLaterWriteWasTruncated` and `KnownIssueBaseStaysReopenedAfterItsOnlyLaterWriteWasTruncated`.

# WRONG82: a write changed no time after the leader's clock had been ahead (narrowed)

- **Found by** a model tester. `rsync` kept the old backup.
- **Cause.** The leader ignores a write report that is older than `Inode::report_floor`, and a handle learns that floor only at its open.
- **Fix.** A floor in the leader's future orders nothing, so the report is applied.
- **Test.** `WriteAfterAClockStepChangesTheModificationTime`.
- **Cost.** After such a step, the library's report of an earlier write can replace a time that was set explicitly.
- **Late reports.** One that arrives once the clock has passed the floor looks like that of an earlier write. Each handle now records the leader's clock epoch, which changes with the term and with a step of 100 ms. After a change, such a report dates the file at its arrival (`LateReportOfAWriteAfterAClockStepChangesTheModificationTime`). So after a failover, a file with several writers can have the time of a `close`. `HandleRecord` has one more field.
- **What remains.** That rule replaces no explicit time, or a failover between a write and its `close` would undo a `utimensat` (`KnownIssueExplicitTimeFromAClockThatWasAheadOutlivesALaterWrite`).

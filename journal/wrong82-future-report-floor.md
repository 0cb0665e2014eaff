# WRONG82: a write changed no time after the leader's clock had been ahead (narrowed)

- **Found by** a model tester. `rsync` kept the old backup.
- **Cause.** The leader ignores a write report that is older than `Inode::report_floor`, and a handle learns that floor only at its open.
- **Fix.** A floor in the leader's future orders nothing, so the report is applied.
- **Test.** `WriteAfterAClockStepChangesTheModificationTime`.
- **Cost.** After such a step, the library's report of an earlier write can replace a time that was set explicitly.
- **What remains.** A report that arrives once the clock has passed the floor looks like that of an earlier write (`KnownIssueLateReportOfAWriteAfterAClockStepIsIgnored`). Applying every such report would date a file with several writers at its last `close`, with correct clocks too.

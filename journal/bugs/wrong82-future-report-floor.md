# WRONG82: a write changed no time after the leader's clock had been ahead

- **Found by** a model tester. `rsync` kept the old backup.
- **Cause.** The leader ignores a write report that is older than `Inode::report_floor`, and a handle learns that floor only at its open.
- **Fix.** A floor in the leader's future orders nothing, so the report is applied.
- **Test.** `WriteAfterAClockStepChangesTheModificationTime`.
- **Cost.** After such a step, the library's report of an earlier write can replace a time that was set explicitly.
- **Late reports.** One that arrives once the clock has passed the floor looks like that of an earlier write. Each handle now records the leader's clock epoch, which changes with the term and with a step of 100 ms. After a change, such a report dates the file at its arrival (`LateReportOfAWriteAfterAClockStepChangesTheModificationTime`). So after a failover, a file with several writers can have the time of a `close`. `HandleRecord` has one more field.
- **What remained.** That rule replaced no explicit time, or a failover between a write and its `close` would undo a `utimensat`.

## A clock without steps

- **Cause of the rest.** A report and a floor were times of different clocks, and the epoch said only that they differed.
- **Fix.** Floors are on the `ReportClock`: the leader's wall clock plus an offset that cancels each step of 100 ms or more. A handle records the offset at its open, and its client continues the leader's time of
  that moment without its own steps, so the leader converts each report exactly. Followers read that clock in their polls, and a new leader continues it; after a full restart it uses the stored offset. The clock epoch and its rule are deleted.
- **Tests.** `ClockFaultTest` (steps in both directions, with an election, a restart or a new leader with a wrong clock, and both orders of the write and the explicit time) and `ReportAfterAnElectionKeepsTheTimeOfTheLastWrite`.
- **Cost.** 8 bytes in each handle, and four readings of a clock for each request. Errors below 100 ms are not corrected.
- **Rejected, on paper.** Monotonic clocks alone are only as exact as the round trip of the open, which is worse than synchronized wall clocks without any fault. A notice to every writer would be exact, but makes `utimensat` wait for a dead one.

## A slow open

- **Cause.** A handle knew the leader's time only within the round trip of its open, which includes a commit and can wait for seconds. With a wrong clock, the time of a write could be that far off.
- **Fix.** Each `KeepAliveReply` has the `ReportClock`'s time, and a writable open sends one at once unless the client has a sample from the last interval. A handle's clock moves only if it is outside the sample's bounds,
  so synchronized clocks are left alone. A sample with a shorter round trip also corrects the unreported writes. The others correct only drift, which nothing did before.
- **Tests.** `SlowOpenKeepsTheOrderOfAWriteAndAnExplicitTime`, which was the expected failure, and `SlowOpenUsesTheClockSampleOfAnEarlierOne`.
- **Cost.** At most one more request for each keep-alive interval and client. No call waits for it.
- **The limit.** With a wrong clock, the order is exact only up to the shortest round trip to the leader. A host cannot tell a slow request from a slow reply, so no exchange of times does better.

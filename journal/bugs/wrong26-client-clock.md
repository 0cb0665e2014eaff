# WRONG26: a write from a node with a slow clock changed no time

Found by a model tester.

**How it showed.** A write from a node whose clock was 5 s behind changed neither the modification nor the change time,
so `rsync` kept the old backup.

**Cause.** The leader compared the writer's clock with its own, and took the report for one from before the last
`utimens`.

**Fix.** An open returns the leader's time. The client corrects its clock by as much as that proves it wrong, and the
leader stores no time from the future.

**Test.** `applications/clock_offset_hides_modification` in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** Sending the age of the write was considered. Its error is the latency of the report, which can undo
a `utimens` just after the write.

**Follow-up.** A model tester showed that the first fix, which also corrected a clock that was ahead, kept the offset of
a slow leader after that was set right, and so hid a write. The estimate is now never behind the local clock
(`permissions/leader_clock_change_hides_modification`).

# SHARE441: bursts of a wide overwriter take a narrow job's share (open)

**Found by** starting and stopping jobs in virtual time. A wide overwriter of weight 1 starts 96 new processes every 0.5 s. A writer of weight 8 on two of its eight disks gets 0.79 of its share in its worst 10 s.
With a steady overwriter it gets 0.85. Before [the changes to the client's window](../client-window.md), these figures were 0.80 and 0.85.

**Cause.** Probably the size of the overdraft, which may take 1.1 s at once and then 16% of a disk. That leaves no margin in the first 10 s. A smaller overdraft was not tried.

**Test.** `OpenBugTest.Share441*`, which is expected to fail.

# SHARE601, HANG605, HANG606: nothing scheduled or avoided a link

**Found by** a model tester, after the run at full size.

**How it showed.** On full links, weights 4 and 1 got 44% and 56%. One link at a tenth slowed a checkpoint to a tenth, and streaming reads stayed on it. Requests that waited in sockets timed out and were sent again, until 6% of the bytes were useful.

**Cause.** A payload crossed the link before it was admitted, and placement and the choice of a replica saw only the disks.

**Fix.** [Credit for payloads](../link-scheduling.md), [placement by the links' waits](../slow-servers.md) and [budgets for hedges](../hedge-budget.md). Those files have the costs.

**Tests.** `LinkSchedulingTest` and `CreditQueueTest` in virtual time, `fairfs_simulate --slow-links`, and the scripts of these ids in tests/finds/bugs.txt.

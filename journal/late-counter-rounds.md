# Late timers in the counter exchange

## The problem

Each shard closed its round, pulled each level and published the sum on separate timers, 10 ms apart. A timer
that was later than that left the previous round's value in a sum, so some disks counted one round twice and
omitted another. For a writer of 1 MiB requests at a limit of 1 MiB/s, each such error is worth 0.5 s or more
of the limit, and decays only over 60 s.

## The change

A shard that is asked for a sum first closes an overdue round and sends the pulls that the sum needs. It replies
when they have ended, or after 5 ms. Publishing waits in the same way. Nothing waits for a sibling whose last
call failed. The number of calls in a round is the same.

The longest latency in 30 s of `SequentialWriterAtItsLimitHasBoundedLatency`'s scenario, whose bound is 2 s:

| Seed | Before | After |
| --- | --- | --- |
| 3 | 2.02 s | 1.30 s |
| 15 | 2.32 s | 1.25 s |
| 1, 2, 4 | below 2 s | 1.19 to 1.27 s |

## What it does not explain

| Test | Observation |
| --- | --- |
| `ReaderWithOneSecondOfItsLimitInFlightHasBoundedLatency` | Seeds 1 to 3 reach 2.19 to 2.46 s before the change, and 2.20 to 2.31 s after it. |
| `RestartKeepsTheBoundWhenAHeavyWriterArrives` | Seeds 1 to 3 reach 2.37, 2.14 and 1.87 s before the change, without late timers. Seed 1 passes 2 s two seconds after the writer arrives. |
| `PlacementSteersWideWriterAroundNarrowWriter` | All moves start by 2.4 s, and no later segment that was reviewed uses the narrow job's disks. The rate falls to 43-74% from 7.1 to 7.8 s. Checkpoints are not the cause: with three quarters of their interval, the dip stays in the same second. It begins about 5 s after the narrow job arrives. |

# HANG17: the loss of one server at peak load stalls writes for over 3 s (open)

- **Found by** the benchmark on 64 separate machines ([docs/scaling.md](../../docs/scaling.md)). The slowest checkpoint write took 12.0 s after a partition of 5 s, and 8.7 s
  after a server was destroyed. The target is 3 s.
- **Cause.** Not traced on real machines. In virtual time, the failover takes 1.5 s, during which the job's writes gather at one group. Its new primary then admits
  them in order of arrival and not of age, and completes them at about half its rate for 0.5 s.
- **Failed attempts.** Over eight seeds, the slowest write took 4.1 s. Ordering the client's queue by the operation's start time gave 3.6 s. Also delaying the younger writes
  after a failover, by up to 0.5 or 1 s, gave 4.0 and 3.3 s. None reached 3 s, so all were dropped.
- **Since then.** In a [repetition](../separate-machines.md#peak-load-and-partitions), partitions stalled writes for 2.6 to 3.1 s. Stalls of 8 s remain on 64 machines, also without a fault.
- **Test.** `OpenBugTest.Hang17PartitionOfOneServerStallsWritesAtPeakLoad`, which is expected to fail.

The table gives the slowest write in virtual time. One job has 31 processes for each disk of 24 MiB/s, and one server is silently partitioned for 5 s.
With 8 to 32 servers and the first seed, the result was the same if the server never returned (64 KiB, and 256 KiB on 16 servers).

| Servers | Request | Before the partition, s | After it, s |
| --- | --- | --- | --- |
| 8, 16, 32, 64 | 64 KiB | 0.2 to 0.3 | 2.1, 2.4, 2.8, 2.8 |
| 8 (three seeds) | 256 KiB | 0.8 | 3.1, 3.8, 3.1 |
| 16 | 256 KiB | 0.9 | 4.3 |

So the test needs four times the benchmark's request size to miss the target. The stalls of 8 to 12 s did not reproduce; the model has none of the benchmark's other jobs, and no TCP.
The report that one server never answered one client was not examined.

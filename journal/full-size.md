# Where the main job's time goes at full size

A model tester measured commit dcd51d5f with default settings. Nothing here was measured on later code.

## Machines and the limit

130 virtual machines: 64 storage servers with 4 cores, 24 modelled hard disks and two modelled flash drives each; 63 clients with 2 cores and 32 ranks each;
three metadata hosts with 2 cores. The job has 2,000 ranks beside 19 other jobs. These are the lab's counts, but not its sizes: a checkpoint has 32,000 MiB, and a flash drive 2 GiB.
Traffic passed through tunnels on shared hosts. The median server lost 9 to 19% of its CPU time to other tenants, and the worst 67%.

The network bounds these machines. The limit is therefore what a relay moved on them, once: the same ranks, plain TCP, two hops, no disks and no other jobs.
That was **6,209 MiB/s, or 5.2 s for a checkpoint**, with a median write of 16 ms, a p99 of 79 ms and none over 0.3 s.

## The table

| Run | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Length | 40 s | 40 s | 150 s | 120 s |
| Fault | None | None | A server cut off from 108 to 128 s | A server destroyed before the run |
| Checkpoint's rate, MiB/s | 1,291 | 861 | 564 | 502 |
| Part of the limit | 21% | 14% | 9% | 8% |
| First checkpoint: half of the nodes done | Not all done in 40 s | Not all done in 40 s | 35.5 s | 61.8 s |
| 90% of them | | | 36.9 s | 67.7 s |
| The last (long tail) | | | 39.0 s (2.1 s) | 73.2 s (5.5 s) |
| Write: median, p99 | 13 ms, 2.0 s | 13 ms, 3.2 s | 20 ms, 2.8 s | 20 ms, 2.8 s |
| Slowest write | 10 s | 33 s | Timeouts at 60 s | 51 s |
| Small read: median, p99 | 18, 562 ms | 14, 447 ms | 16, 355 ms | 14, 224 ms |
| Ranks' time: in the client | 22% | 46% | 61% | 56% |
| At a disk or in its queue | 0.6% | 0.3% | 0.3% | 0.3% |
| On the way | 77% | 54% | 22% | 42% |
| Waiting for older files | | | 17% | 2% |
| Median server's CPU: fairfs, stolen, idle | 40, 9, 28% | 32, 12, 34% | 24, 19, 36% | 22, 17, 38% |
| Flash busy, hard disks busy | 1.5, 0.6% | 1.1, 0.6% | 0.8, 0.8% | 0.6, 0.8% |
| Median client idle | 65% | 74% | 70% | 76% |

The parts of time cover whole runs, not only the time until 90% had finished. Most of a server's remaining CPU time went to the tunnels. Every read returned the right bytes.

## Why the last were last

They waited for others. All nodes finish together, because every rank writes to the same few slow servers: requests of over 100 ms make up 82 to 90% of the waiting.
In run 2, one server that had lost 58% of its CPU time held a quarter of all bytes queued in sockets, 94 times as many as the median server. Its disks looked idle, so no write avoided it.

The machines mostly waited, so the remedy is coordination, not less CPU time for each byte:

| Finding | Bug | State |
| --- | --- | --- |
| After a restart of all daemons, 689 of 1,586 disks were up at 116 s | HANG601 | [Fixed](map-distribution.md) on one machine and in virtual time |
| In run 4, every `mkdir` from 10 to 115 s failed or took over 15 s, without an election | HANG602, by inference | The same |
| Runs 1 to 3 each suspended 12 or more healthy disks | HANG603 | The same |
| Writes do not avoid a server whose link or CPU is slow | HANG605 | Open |
| Weights have no effect where links are the limit | SHARE601 | Open |
| Three workers migrated about 140 MiB/s on the idle cluster, with 79 GiB waiting | | Not traced |

## Question for release 0.5.0

With link scheduling, placement by links and the map's new distribution, what part of the relay's rate does the main job get on 64 servers, how long are its slowest write and another job's `mkdir`,
what do a cut-off and a destroyed server cost, and does the cluster return from a full restart? Sixteen servers [did not show](full-size-cpu.md) the leader's load, or the slowest of 64 servers.

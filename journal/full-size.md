# Where the main job's time goes at full size

A model tester measured commit dcd51d5f with default settings. [The last section](#with-the-leader-relieved) has the newest code.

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

## Release 0.5.0 at full size

The same counts of machines, on four sets of them; the readers' files had an eighth of the size or less. One run each. A *burst* has checkpoints of 12,000 MiB, which fit in flash as the lab's do.
The limit is the relay on the same machines. **The targets for rate, slowest write and `mkdir` are missed, and the long run is worse than with release 0.4.0.**

| Commit 2896c595; the relay moved 8,243 MiB/s | Burst, 40 s | 32,000 MiB, 150 s | Burst with faults, 62 s |
| --- | --- | --- | --- |
| Checkpoint, MiB/s; of the limit | 1,483; 18% | 312; 4% | 567; 7% |
| Its best 5 s | 3,371; 41% | 3,219; 39% | 2,231; 27% |
| First checkpoint: half, 90% and all nodes done, s | 6.8, 7.6, 8.4; the limit is 1.5 | Not recorded as done | 15.2, 16.2, 17.0 |
| A write: median, p99, slowest | 9 ms, 1.1 s, 21 s | 9 ms, 14 s; 285 timed out at 60 s | 10 ms, 7.1 s, 26 s |
| Small reads: median, p99, ms | 10, 100 | 7, 35 | 3, 100 |
| Another job's `mkdir`: median, slowest, s | 0.7, 2.2 | 2.2; 4 of 150 failed | 1.6, 4.0 |
| Failovers without a fault | None | None | None: 56 disks are those of the two servers |
| Median server: shards' cores of 4; idle; stolen | 0.93; 47%; 3% | 0.37; 72%; 4% | 0.65; 58%; 4% |
| Flash busy; hard disks busy | 2.0%; 0.7% | 0.4%; 0.2% | 0.9%; 0.4% |
| Median client's idle time; the leader's | 80%; 9% | 89%; 21% | 86%; 16% |

No read returned a wrong byte. The third run followed the second without a restart. One server was cut off from 20 to 32 s, and another destroyed at 43 s. Stalls before the faults were as long, so their cost is not separable.
With commit 24d5ba57, all daemons were killed and started: the cluster was healthy after 23 s, and all 63 clients had read their files back intact within 10 s.

**The machines mostly waited, and now for the leader.** Requests over 100 ms are 85 to 97% of the waiting. In the stalls nothing is written at all, while small reads, which need no leader, stay prompt. So the last nodes are not slower ones.

| Commit; the relay's MiB/s | Change | Burst | 32,000 MiB |
| --- | --- | --- | --- |
| 24d5ba57; 6,624 | Link scheduling and placement by links | 754 in 40 s | 659 in 50 s |
| b65dcf9e; 6,305 | Slow servers get other partners, opens omit layouts, mild moves have a budget | 408 in 30 s | 647 in 45 s |
| The same machines | And [segments of 2 GiB](segment-size.md) | 510 in 30 s | 420 in 45 s |
| b65dcf9e with counters; 6,773 | And the leader holds requests for a layout during its move | 1,527 in 22 s | |
| The same machines | And clients wait 15 s for the leader, not 1 to 1.5 s (not kept) | 994 in 22 s | |
| The same machines | Held requests, and no moves for load at all (not kept) | 1,444 in 22 s, with no stall | |

The runs are single and of different lengths, so only large differences count. Moves gained nothing here, though they are needed for [a much slower link](slow-servers.md). Short segments showed no gain, and move more often: 180 times in one burst.

### What stands in the way

1. **Clients' fetches of the cluster map.** With counters in the leader, the stalls coincided with `GetClusterMapRequest` replies of 500 to 620 kB, at 20 to 37 MB/s for each of its network threads and for about 6 s. Layouts were a tenth of that.
   Other requests then waited 1.3 to 3.4 s, passed the clients' timeout of 1.5 s, and were repeated through the followers. It began when the first ranks finished a file, which is also when verification and migration begin.
   That is several whole maps for each node, and longer timeouts did not reduce it. Which clients ask, and why for everything, was not traced. Clients still fetch the map in one reply, and their first one from the leader.
2. **The map grows.** Uneven weights pair disks differently for each segment and move, so there were 4,719 groups after 22 s and 12,496 after five minutes.
3. **Migration.** With links as the limit, a checkpoint that is wholly migrated [can get 40%](full-size-cpu.md#what-stands-in-the-way) of the relay. Its chunks take no credit, and placement does not count them.
4. **Uneven servers.** Even the best seconds reach about half of the relay, whose ranks stay on one pair each. Faster servers get no more than the typical one.

## With the leader relieved

The question was whether the leader stays responsive through a long run once [the causes of its load](bugs/hang720-leader-overload-at-full-size.md) are removed, and if not, what it spends its time on.
One run of 60 s each, with checkpoints of 32,000 MiB, on two sets of machines of the same counts.

| | Shared map, referrals and probes | And servers' queries made cheap and queued |
| --- | --- | --- |
| The limit: the relay, MiB/s | 8,527 | 8,693, or 3.7 s for a checkpoint |
| Checkpoint, MiB/s; of the limit | 675; 8% | **1,963; 23%** |
| Its best 5 s | | 4,143; 48% |
| First checkpoint: half, 90% and all nodes done, s | | 12.2, 14.8, 17.9 |
| Second, from 6.3 s | | 24.8, 28.9, 30.6 |
| A write: median, p99, slowest | Slowest 38 s | 14 ms, 0.8 s, 3.5 s |
| Small reads: median, p99, ms | | 13, 112 |
| Another job's `mkdir`: median, slowest, s; failed | 1.7, 4.1; none | 0.4, 3.4; none |
| Median server's CPU time: fairfs, idle, stolen | | 24%, 36%, 6% |
| Flash busy; hard disks busy | | 2.6%; 1.1% |
| Median client's idle time | | 73% |
| The leader's machine: fairfs, idle, stolen | | 27%, 10%, 16% |

No request failed and no disk failed over. The last nodes of the first checkpoint included the one that lost 51% of its CPU time. The targets of 50%, 3 s and 1 s are still missed:

- **Migration.** The rate was about 4,000 MiB/s until migration began at 12 s, and 1,000 to 2,000 afterwards, where the links' limit with migration is about 3,500.
- **The leader's machine** is still nearly full, but nearly two thirds of its busy time are outside fairfs, in etcd and probably the tunnels. No function has over 2% of the profile, and executing requests has 17%.
- **The map** reached 11,826 groups.
- The reads of 1 MiB of a job with weight 1 took up to 10 s in the first 20 s, beside the checkpoint's weight of 20. That was not traced.

# Movable writes

## Problem

A layout bound data that was not written yet. When each rank writes its own region, all segments are placed in the first
second, and one disk then sets the pace: at c1e1159, in virtual time, `narrow-late-segmented` got 28% of its limit with
writes of 6.4 s, and `slow-disk-at-peak` 29% with writes of 4.7 s. A placed file also got `ENOSPC` when two of eight
servers were full.

## Options

- **Sealing** (chosen; [docs/moves.md](../docs/moves.md)). Freeze what some objects hold, and place the rest again.
- **Small extents** (`experiments/small-extents.patch`). Place 2 MiB on up to eight groups as each writer advances. It needs
  no new protocol, and never moves anything.
- **Another member for new writes** (not built). A group would hold different data on different members, which breaks
  "any synced member serves reads", the digests of catch-up and whole-group repair. It also cannot serve two jobs that
  need different disks.

Virtual time, one run each, with the scheduler before 69639da. `experiments/move-measurements.patch` has the hooks.

| | Fixed layouts | Sealing | Extents of 2 MiB |
| --- | --- | --- | --- |
| `slow-disk-at-peak`, 12 s: MiB/s; slowest write | 277; 5.5 s | **759; 2.6 s** | 492; 4.2 s |
| The same: layout requests; segments allocated | | 805; 107, and 39 moves that logged 19 kB | 3,672; 3,728 |
| `narrow-late-segmented`, 8 s: wide job; narrow job; slowest write | 634; 134; 4.1 s | **1,258; 170; 0.7 s** | 1,260; 142; 0.8 s |
| `main-job-small`, 8 s: MiB/s; layout requests | 425 | **425**, no move; 226 | 415; 2,492 |
| Read-back of 1 MiB writes, interleaved, MiB/s | 1,020 | 912 | 921 |
| Read-back of 64 KiB writes, by regions, MiB/s | 159 | 150 | 154 |

For read-back, one disk of 16 was slow while the file was written, and had recovered. Moves cost up to 11%; we expect about
half of that from the disk that holds less, and did not find the rest. The last row is seek-bound in every design.
We did not tune the extents, nor find out why they do badly with a slow disk; the layouts that clients fetch ahead are a suspect.

### At the lab's size

`scale_model` with 1,536 disks and 2,000 ranks, which fill 582 segments of a 40 TB file at 67 GB/s. CPU times are of an
`-O1` build on an overloaded machine, without sockets, etcd or RocksDB. Virtual time does not wait for them, so a real
leader needs about these times for the moves.

| | Leader CPU | Requests | Metadata |
| --- | --- | --- | --- |
| Sealing, steady | 9-16% of a core, heartbeats included | No seal | 582 layouts |
| Sealing, one disk turns slow | 1.8 s more | 9,000 seals | 582 moves; the new layouts total 3.7 MB |
| Sealing, three servers turn slow | 2.4 s more | 40,500 seals | 582 moves; 5.6 MB |
| Extents of 8 MiB, steady | 84-121% of a core | 7,900 allocations/s | 4.8 million layouts for each checkpoint (computed) |

Nearly all seals were sent in the first 0.5 s. With interleaved ranks, small extents would also need a layout request for almost every write.

That model marked the disks as slow by hand, and had no load. `scale_model 64 24 2000 100 20 12 1` lets them queue, and showed larger costs:

| Cost | Change | Result |
| --- | --- | --- |
| 851 clients with a slow write fetched 380 MB of the cluster map from the leader in one second | Clients ask storage shards first; the leader encodes each answer once | That second: 1.84 s of CPU to 0.13 s |
| The controller and the group index visited all 24,000 groups at each step | They skip unchanged groups | With the row above, steady: 15-18% to 11% |
| Reviews that moved nothing took 80-90% of a core on 768 disks, for as long as any overload lasted | They have a budget | The last second of that run: 0.80 s to 0.26 s |
| Group shares and deficits were in `std::map`, and a moved share could land on one pair | Vectors, a hash table, and a spread over all pairs | The slow server in all: 8.6 s to 6.2 s |

Segments still move about three times each there. We suspect seals that time out on the slow disks, whose scaled bandwidth makes one slice take 120 ms.

## What made sealing small

The first plan stored a frozen set in each object and logged three steps that a new leader would resume. Neither is needed.

- A seal only raises the object's generation, which truncation already made durable, replicated and merged. So the disk format
  is unchanged. The held set lives in the layout, and any superset is correct: a few ranges for each segment.
- A seal without its move does no harm, so a leader that fails, an object that does not answer, and a truncation all just abandon it.
- A seal does not wait for the queue of the disk that it relieves. It counts the queued writes as held.

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| The disk's rate as an average of 128 transfers | Slowest write 3.7-4.5 s: the whole job had queued there before the plan changed | Six deviant transfers replace the average and send a heartbeat. With eight and no extra heartbeat: 2.6-3.2 s; now 1.6-2.4 s at four times of the fault |
| That rule on CPU-starved servers | 214 moves in 20 s on real processes, against 6 without it | It is off while timers are late |
| A slow disk keeps its proportional share | Its backlog never drained: 647 MiB/s over 12 s | No share while it is stalled or listed as slow: 745 |
| Move whenever the plan differs | `ensemble-day`: 260 moves in 14 s, and 1% less throughput | The same disk must stay overloaded: 20 moves |
| Move at once for any large excess | `main-job`: 28 moves in 7 s, and 2,813 MiB/s against 2,996. Real processes lost 5% | The steadier plan of 69639da cut that to 0-3 moves in 4 s. A move at once now also needs a long queue |
| The reserve of a full disk for any write near stored data | `ENOSPC` at 63% full | Only for stripe units that hold data |
| Ask only the overloaded disk for its growing objects | By calculation, a rank with 1 MiB units reaches each of 1,536 disks once in 23 s | After a first finding, other disks are asked too |

## Small files on servers that are short of CPU

`checkpoint-small-files` on 6 cores of a loaded machine made 1,856 and 3,288 moves in 25 s. In the worse run the 700 files moved about five times each, with some 12 seals a move, beside 5,509 requests.
We logged each decision. Late completions had spread the disks' learned rates from 43 to 89 MB/s (5th to 95th percentile), so the desired shares were noise, and slow writes kept each file open for longer than the 0.6 s
after which a segment may move. The leader then moved a file of 5 MiB as if it had a whole segment left to write.

The moves do not feed themselves. With moves disabled, the rates spread as widely and overloads were found throughout. And on a still busier machine, a run with 17 moves was as slow as one with 3,384 (67 and 78 MiB/s).
Our first guess, that the overloaded disks were in fact idle, was wrong too: they reported 96% busy.

A move for load now needs a file that has reached 1 MiB for each seal, since the best guess for the rest of a file is its size so far. That left 17 and 2,118 moves in two runs. In the second, six disks were wrongly listed as slow, and every segment left each of them.
A small file still leaves such a disk, but seals only that disk's groups. The false listing under a lack of CPU remains. A budget of seals was rejected, because noise would use up what a real overload needs.

## Drifting ranks

`narrow-stream` had writes of 2.3 s, and we suspected the holes that drifting ranks leave, which moves keep in place. The drift itself came from the order
of the write queue. With the lowest offset first, 20 s of virtual time gave 3,542 MiB/s, a slowest write of 1.2 s and three moves, so
a bitmap of held units is not needed. [Full disks](full-disks.md#filling-a-cluster) has the filling of a cluster.

## Faults

`fairfs_simulate --move-pressure` passed 1,000 seeds of the first version and 1,500 of a later one. Of 100 seeds, this many detect
each mutation of the code:

| Mutation | Seeds |
| --- | --- |
| The size query ignores the new groups | 50 |
| A stale client may read a hole | 35 |
| Clients get the new generation before step 3 | 22 |
| A seal omits the writes in progress | 2 |
| Step 3 ignores a truncation | 1 |

# Restart reads

The last section is the current design for readers of separate regions. Before it, all figures are percentages of the limit from single runs of `workload_model`, with 64 MiB of cache for each disk and a
pause of 2 s between writing and reading. None is from real processes. `ior` is 32 interleaved ranks that write and then
read 2,000 MiB in pieces of 47,008 bytes on 8 disks (`workloads/variants/read-ior.toml`). It uses the library, and no mount.

## Result

| Workload | Before | After | Roofline |
| --- | --- | --- | --- |
| `restart-read` | 50.0 | 83.6 | 96 |
| `restart-file-per-process` | 50.3 | 82.7 | 96 |
| `restart-segmented` | 25.6 | **32.4** | 80 for a sorted log |
| `read-drift-10ms` | 77.7 | 84.8 | 96 |
| `read-drift-20ms` | 20.5 | 86.1 | 96 |
| `read-file-per-process` | 48.3 | 83.7 | 96 |
| `read-segmented-both` | 32.1 | 75.3 | 96 |
| `read-segmented-few` | 55.5 | **66.2** | 96 |
| `read-segmented` | 29.0 | **26.1** | 71 for a sorted log |
| `ior` | 41.8 | 83.1 | 96 |
| Not tuned: 90 files on 10 disks, written in 300,000 bytes, read in 512 KiB | 42.7 | **62.0** | 96 |
| Not tuned: `ior` with 48 readers on 12 disks | 52.1 | **69.7** | 96 |
| Not tuned: drift of 14 ms on 7 disks, written in 96 KiB, read in 200 KiB | 60.5 | **59.6** | |
| Not tuned: 180 segmented writers and readers on 3 servers of 4 disks | 31.5 | **45.6** | |
| `main-job`, 8 s; p99 of its small reads | 86.9; 11.9 ms | 86.8; 11.6 ms | |
| `main-job-small`, seeds 1 to 3 | 91.0, 90.6, 89.2 | 89.8, 90.9, 90.3 | |
| `write-drifting`; `write-segmented` | 89.2; 89.7 | 88.5; 88.8 | |

A seek costs 0.58 MiB of transfer, so a read of L MiB gives L / (L + 0.58). Readers that advance through the log together
need one seek for each replica run of 16 MiB. Readers of separate parts of the log share 56 MiB: each of a disk's N streams
holds half of its last read on average, so L = 112 MiB / N. N is 50 in `restart-segmented` and 80 in `read-segmented`.
Disorder in the log adds its extent to every read. With 2 MiB of it these two rooflines fall to 46 and 35.

## Several groups in one log

Once each segment took its own matching, for the sake of repair, `restart-read` fell from 84 to 50 and `read-drift-20ms` from
67 to 21. A disk streams alternate runs of each group ([replica-runs.md](replica-runs.md)). If its log interleaves groups
whose runs do not coincide, it passes over everything and reads half. Files for each rank always had this problem.

| Option, with the old read-ahead | `restart-read` | `drift-20ms` | `file-per-process` | Cost |
| --- | --- | --- | --- | --- |
| A matching for each segment | 51.5 | 21.4 | 47.7 | |
| One matching for everything | 72.2 | 63.1 | 48.8 | One source for a repair |
| **Bipartite matchings and `ReplicaRunClock`** | 76.5 | 80.9 | 52.3 | See below |

The clocks need no stored state and no messages: a secondary moves its phase towards the opposite of each primary's.
Blocks grew from 32 to 64 disks, so that a disk still has 31 partners, and `repair_model 64 4096 30 4` still gives 10.4.
A cluster of fewer than 64 disks has fewer sources for a repair than before, down to half; we did not time that. Disks of unequal
weight may pair anywhere in the block, so up to 63 partners are possible. Odd cycles remain with an odd number of disks,
and where the scheduled partner is in the same failure domain; the last two untuned rows have them. Preferring the other
half in that case gave 44.0 for 45.6 and was not kept.

## Fetching in order of address

Equal windows give each of 250 files five pieces, and each refill was a sparse pass. A stream now only plans its extents, which
takes no cache memory. The job's planned extents are fetched in order of address, across streams, as far as they are dense.

| Change, cumulative | `file-per-process` | `segmented-both` | `segmented-few` | `drift-20ms` | `ior` |
| --- | --- | --- | --- | --- | --- |
| Fetching by address; a file of a sequential job is a stream from its first request | 60.3 | 56.7 | 61.7 | | |
| The elevator restarts after 700 ms, not 50 | 81.9 | 65.8 | 55.7 | 30.4 | 32.8 |
| Runs merge whenever their plans touch; records follow the replica of their own write | 80.6 | 46.5 | 48.8 | 83.6 | 54.5 |
| They merge unless the later one has been read without gaps | | 60.1 | 67.0 | 84.9 | 57.4 |
| Low offsets overtake only from two segments before the oldest write (finally one) | | 66.3 | | 82.2 | |
| A new pass replaces the old run; short chunks of long reads leave the list of small blocks | | 71.7 | 67.2 | | 36.1 |
| A few stray requests neither start a pass nor change the choice of replica | | | | | 85.0 |

`segmented-few` varies by five points with any small change. Letting a contiguous read finish before a rewind (67.2 against 66.0,
later 63.4 against 66.2), windows that sum to 2.5 times the memory (42.6) and no ramp (62.2) were not kept. Without rewinds,
`file-per-process` gave 47.6 and `segmented-both` 15.0. Counting only streams with fetched data starved the high addresses:
`restart-segmented` gave 22.7, with a request of 2.2 s.

## Segmented readers of an interleaved checkpoint

At first we only estimated each lead on `read-segmented`. The estimate for the client was misleading: see the next section.

| Lead | How it was estimated | Result | Without it |
| --- | --- | --- | --- |
| Rewriting in file order in idle time | Writers without pauses, whose log is nearly sorted | 36.6 to 39.7 | 24.4 to 25.4 |
| Read-ahead into the client | Requests of 4 and 6 MiB, no read-ahead on the servers | 24.8 and 22.6, waits of 4.5 and 5.6 s | 25.4 |
| Both | | 49.7 and 46.7, waits of 2.6 and 4.1 s | 25.4 |
| Units of 1 MiB, the format's largest | `stripe_unit`; with a sorted log | 24.5; 34.2 | 25.4; 39.7 |
| Commits of 8 flush times, so that ranks drift less | One matching, old read-ahead | 36.8, but writes fall from 483 to 454 MiB/s | 26.4 |

- A rewrite moves the whole checkpoint once more, so it cannot help a restart that follows at once.
- Client memory is not the limit. A reader waits for a whole round of the others, so 2 s at its share bound its window: 9 MiB
  at 70% in `read-segmented`, or 2.2 MiB for each group. Sixteen requests in flight for each rank of `read-file-per-process` gave
  5.5, with the earlier admission control.
- Units of several MiB were not measured. The 31 MiB that the writers of `restart-segmented` have in flight would be one unit of
  4 MiB for each pair, and a unit that is kept contiguous waits for the slowest of 80 ranks. By arithmetic that costs at least a
  third of the write bandwidth. The choice of stripe unit is unchanged.

Even a sorted log gives 40 of a possible 71. Each stream costs three seeks on each disk before it is detected, and planned reads
count as memory while they wait in the queue.

## Reading ahead in the client, in order of address

`restart-segmented` gave 32% in virtual time and 5% on real processes. The cause is the writers' drift. The table has the spread
of the offsets of 1,000 consecutive acknowledgements, from the 1st to the 99th percentile.

| Writers | Spread, MiB | Read back with the servers' read-ahead |
| --- | --- | --- |
| Virtual time: the disks are backlogged, so their order holds the ranks together | 55-70 | 32% |
| Real processes on a loaded machine: the queues are short | 220, growing to 1,150 | 3-5% |
| Virtual time with pauses of 28 ms ("heavy drift" below) | Not measured | 3% |

A reader's region is 80 MiB, so with such drift every piece costs a seek. A window of W in file order gives about
W / (W + drift), whoever holds it, which is why larger requests did not help. Larger units do not change when a piece is written,
and a rewrite takes longer than the restart. What helps is to keep what the head passes over, and only the clients have the memory.

`LogOrderReader` asks the disks for the addresses of its streams' next extents, and sends list reads for dense ranges. We rejected
queueing the whole window at the servers by design, without building it: such requests would need an exemption from admission,
and promotion once a reader waits for them. The lease belongs to a second session, so the leader reports the client's own changes too.

| Virtual time, % of the limit, cumulative | `restart-segmented` | `read-segmented` | `segmented-few` | Heavy drift |
| --- | --- | --- | --- | --- |
| Servers only | 32.6 | 27.3 | 65.4 | 2.9 |
| Each replica lists the runs that it streams; first batches of 1 MiB | 63.8 | 45.2 | 74.3 | 31.5 |
| First batches of 2 MiB | 64.6 | 45.7 | 74.5 | 35.0 |
| Both list everything, and the free one takes a batch; batches of all streams may take 6 s, not 3 | 76.0 | 57.3 | 81.3 | 30.7 |
| A run is active after 256 KiB, not 512; writes in order of progress | 75.4 | 61.5 | 81.5 | |
| Not kept: batches of 8 MiB, against the fourth row | 78.3, slowest 1.9 s for 1.3 | 57.7 | 86.3 | 30.2 |
| Not kept: no fetching before a read waits, against the second row | 64.7 | 46.5 | 49.1 | |

A batch of 3.2 MiB gives 85%. The rest is data that has been fetched and not yet read when the run ends: 13% of the bytes in
`restart-segmented`, and 24% in the 8 s of `read-segmented`. With heavy drift the first requests wait for up to 7 s (5.7 s before),
since their pieces lie all over the log.

| Problem | Fix | Effect |
| --- | --- | --- |
| A disk that was silent for 1 s stopped the read-ahead, and the ordinary reads then kept every disk that slow | Probe a late disk | Real processes stayed at 3% before |
| The first touch of 1.5 GB of buffers left the disks idle for 15% of the time | Helper threads fault in blocks for the pool | Half-size run on real processes: 59% to 67%, slowest 2.6 to 1.8 s |
| 50 clients of one rank each kept 4 MiB in flight on every disk | A batch takes 100 ms at the client's rate; no early fetches above 200 ms of latency | 56% with a slowest request of 4.3 s became 46% with 1.6 s; servers only: 34% with 1.9 s |
| 160 clients of one rank with requests of 128 KiB: 26% with 4.9 s; servers only: 21% with 1.0 s | Fewer than 8 streams do not start on busy disks, and stop if their batches are short | 20% with 1.2 s. With 8 ranks for each client, 39% with 2.05 s; servers only: 22% with 1.1 s |
| At a fifth of the disks, unread data lowered the job's share of the first 10 s to 0.78 | The same | 0.85 |

## MPI programs

With 8 aggregators, Open MPI gives rank 2 the blocks of two ranks, and merges the two rows that touch. That broke the predictor
in each plane: rank 2 took 5.0 s and the others 1.9 s. The predictor now finds any cycle in its last 64 runs of equal steps.
Single runs on 8 cores, in % of the limit:

| Change | `mpi-io-8` | `pnetcdf-8` | `pieces` |
| --- | --- | --- | --- |
| Before | 20-22 | 18-19 | 51 |
| Cycles | 31-34 | 34-42 | 51 |
| Not kept: a window of 80 MiB, not 32 | 29-32 | 42-44 | 54-55 |
| Not kept: fetching predicted records exactly, not in 64 KiB blocks (window of 32 MiB) | 26 | 37 | 51 |

- The gain of the larger window came from comparing two machines. Alternating three times on one, it took `mpi-io-8` from 255-329 to
  293-337 MiB/s, but `mpi-io-1` from 345-421 to 296-332 and `hdf5-8` from 400-425 to 360-390.
- Rank 2 makes 24,448 blocking reads of a FUSE file. They took 80 us each on average there, which bounds the row at 57%; 70% needs 65 us
  and no other wait. Only the kernel's page cache would remove that round trip. Wrong guesses: locks, and the first touch of the cache.
- A collective write alternates between an exchange and a blocking write. A field takes 281 ms on the disks, so 85% allows 50 ms
  for its exchange and the copies. The exchange took 70 to 150 ms on 8 cores, with the disks idle.
- `pieces` writes at 60% in virtual time with a round trip of 0.1 ms, and 54% with 0.5 ms. Flushes take 35 to 37% of the disks' time.
  Units of 128 KiB and 256 KiB gain at most 1.3 points, and 1 MiB loses 2 to 5.
- `checkpoint-many-disks` gives 44% in virtual time. Its 125 ranks fall on 48 pairs at random, which leaves the disks 18% idle. With a
  perfect balance, three ranks on a pair need 1.5 ms of transfer, a flush and 0.5 ms of messages, which is 50%.

## The mount's window at a small share

In the scaled main job (`scaled_workload.py 8`, `--mounts 2`), `postprocess` gets 4 MiB/s. Its reads queued behind windows of many seconds
of that. The window is now also limited to what the descriptor has read, as a decaying sum with a time constant of 0.5 s. No other
time constant was tried. Three runs each on real processes, on 8-core virtual machines; steal time was not recorded.

| | Window of 32 MiB | Also limited to 0.5 s |
| --- | --- | --- |
| `postprocess`: slowest read, s | 3.7-5.0 | 1.0-1.9 |
| Its lowest share of any 10 s | 0.58-0.87 | 0.94-0.97 |
| Its MiB/s | 3.77-3.97 | 3.83-3.87 |
| Restart of `mpi-io-1`, MiB/s | 480-651 | 464-577 |
| `mpi-io-8` | 319-359 | 297-334 |
| `pnetcdf-8` | 406-474 | 470-524 |
| `hdf5-8` | 372-484 | 427-450 |
| `pieces` | 586-626 | 583-620 |

A window that is in flight when the share falls is not cancelled. That case was not measured.

## The first reads of a restart

A first read needs several batches, and waits for those of all other readers. A read that has waited 0.7 s now fetches only its own extents.
The workload has 6 disks of 64 MiB/s and 32 segmented readers of 1 MiB at weight 2 of 8, beside two writing jobs. Its checkpoint came from
128 writers of 64 KiB with pauses of 5 ms, or 28 ms for heavy drift. Cells give the slowest read and MiB/s.

| Real processes (runs before; after) | Before | After |
| --- | --- | --- |
| The workload (2; 3) | 2.5-2.7 s, 43-44 | 1.6-1.9 s, 40-44 |
| Through two mounts (1; 1) | 2.9 s, 42 | 1.7 s, 42 |
| 96 readers alone (1; 1) | 2.3 s, 288 | 1.5 s, **266** |
| `restart-segmented` at half size (3; 3) | 1.8-2.1 s, 610-656 | 1.2-1.4 s, 614-654 |

| Virtual time | Before | After |
| --- | --- | --- |
| 192 readers alone | 7.1 s, 293 | 5.6 s, **258** |
| 32 readers alone, heavy drift | 1.9 s, 237 | 1.2 s, **220** |
| 96 readers alone, heavy drift | 11.0 s, 178 | 7.6 s, 173 |
| 192 readers alone, heavy drift | 14.5 s, 182 | 9.9 s, **114** |

| Option, in virtual time | The workload | With heavy drift |
| --- | --- | --- |
| Before | 1.9 s, 47 | 7.1 s, 5.5 |
| On congested disks, first reads fetch batches of 256 KiB | 1.8 s, 47 | 6.3 s, 5.8 |
| On congested disks, first reads fetch only their own extents | 1.8 s, 47 | 6.0 s, 6.8 |
| First reads do so after 0.7 s | 1.5 s, 48 | 6.3 s, 7.3 |
| All reads do so after 1 s | 1.6 s, 47 | 2.4 s, 20 |
| **All reads do so after 0.7 s** | 1.4 s, 47 | 2.0 s, 25 |

With `FAIRFS_READ_AHEAD=0`, real processes gave 1.3-1.4 s and 46-47 MiB/s, so the client's read-ahead gains nothing in this workload.

With both limits, three MPI restarts alternated with three without either: `mpi-io-1` gave 439-487 MiB/s against 427-447, `mpi-io-8` 292-316
against 285-324, and `pnetcdf-8` 396-467 against 338-382. An earlier single run gave 422, 262 and 397.

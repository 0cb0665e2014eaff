# Restart reads

All figures are percentages of the limit from single runs of `workload_model`, with 64 MiB of cache for each disk and a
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

This is not solved. We estimated each lead on `read-segmented` before building it, and built none.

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
count as memory while they wait in the queue. The next steps would be a hint from the client that a handle is sequential, and
charging memory at dispatch.

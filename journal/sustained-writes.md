# Sustained writes: pacing, and the order of uploads and seals

**Problem.** [`lab-sustained`](lab-workloads.md) got 988 to 1,084 MiB/s instead of 1,500. The rate oscillated, the hard disks idled for a quarter of the time, and they wrote 7.5 MiB for each seek.

**The limit.** 1,500 MiB/s need 74% of the 12 disks' time for transfers, and the small reads take 6%. A chunk of 32 MiB transfers in 152 ms, and a seal of its own costs 51: a flush, a seek
to the log, a flush and a seek back. So seals must share that. But flash holds only 7.5 segments, or 1.3 s, so no stage may wait for long.

## The causes

A trace of each segment's stages and of each disk's seeks showed these.

| Cause | Change |
| --- | --- |
| Admission deferred single pieces of every chunk, so five bases finished within 10 ms, and then the disks waited for new segments | A disk grants ranges of 32 MiB at a time to a job, the oldest base first (`UploadQueue`). The request has no payload |
| Chunks took their zones in descending order, at the far end from the log | They take the zones after the log, in ascending order |
| A piece that spanned two zones submitted its second part after the first had ended, when the disk had moved on | Both parts are submitted together |
| A seal waited for the other nine disks, then 100 to 200 ms for a flush, and 100 ms more for the log | Each chunk is sealed when it is written. A flush starts at the arrival of a seal, at most once in eight times its cost, and the log follows at once |
| One worker took two segments, and had the memory for one | A busy worker leaves a segment to the others for 200 ms |
| Ranks drifted over seven segments, mostly where two files overlap. The pacer knew one position for all files | It keeps one for each file, and serves the lowest segment first |
| After an eviction the ranks refilled the drive at full speed, which delayed the small writer | Replies exceed their recent rate by at most half |
| A segment whose ranks were paced for 500 ms migrated in part, and then again whole | It waits 2 s while other segments are migrating |
| Each zone of flash keeps a few KiB of the small writer, and was cleaned only when writes had to wait | Zones that evictions have emptied to 1/32 are cleaned at once |
| Read-ahead for the worker pinned 25 MiB of released zones, so all writers of a drive stalled for up to 290 ms | The worker reads flash without it, and with 128 reads in flight instead of 1,024 |

## What each step gained

Each row adds to those above it. They are single runs without their first 2 or 4 s, and vary by about 50 MiB/s.

| Virtual time, 10 s | MiB/s | Seeks/s |
| --- | --- | --- |
| Early seals, and writes in order of address | 1,098 | 21 |
| Grants, and the delay of a busy worker | 1,168 | 18 |
| Order of arrival again, adjacent zones, and both parts of a piece together | 1,524 | 12 |
| Zones after the log (14 s) | 1,486 | 12 |
| A seal interval of 8 instead of 6 (14 s) | 1,584 | 11 |

| Real processes, 16 s, at real-time priority on a machine with a load of over 100 | MiB/s | Small writer's p99, ms |
| --- | --- | --- |
| The above, with an interval of 6 | 1,384 | 128 |
| Early cleaning, and an interval of 8; two runs | 1,184, 1,398 | 14, 21 |
| The new pacer, no partial bases, and no read-ahead; the second run is of 10 s | 1,482, 1,391 | 11, 3.5 |

## Result

The figures omit the first 10 s. Misses are bold. The real runs had real-time priority on a machine with a load of 140 to 220, and the unchanged workload did not fit in its free memory.

| Run | MiB/s (1,500) | Small writer's p99, ms (3) | Readers' p99 (30) | CPU s/GiB |
| --- | --- | --- | --- | --- |
| Virtual time, the unchanged 45 s | 1,589 | 1.3 | **32.8** | |
| Real processes, 22 s | **1,368** | **7.0** | **33.4** | 13.0 |
| The same, with the trace | **1,453** | **5.3** | **31.5** | 13.1 |
| Real processes, 25 s | **1,493** | **3.3** | **33.3** | 11.3 |

In the last run the hard disks' own counters showed 96% busy, 11.7 seeks/s and 1,902 MiB/s written, which is 1.27 times the checkpoint and 13.5 MiB for each seek.
The flash shards take two thirds of the servers' CPU time, mostly to poll.

## What remains

Seals still take 14% of the hard disks' time. Their seeks are also the likely cause of the readers' p99: a read that arrives during a long seek needs another one, and each takes up to 20 ms.
A seal interval of 10 left the disks idle more often, because flash was full. The next step is to write a seal's entry right after its chunk, with one flush, and to let recovery find it from a logged position.

## Wrong guesses

- **That the pacer's bursts caused the oscillation.** The deferrals did. A pacer cannot be smoother than the evictions.
- **That writing in order of address would save seeks.** The zones were descending, so it served the newest chunk first.
- `workload_model` had never enabled the pacer, so it spilled and got 335 MiB/s.
- Early cleaning only in spare time did nothing. A drive at a tenth of its bandwidth counts as busy, because its service times include the thread's delays.

# Segment size and the flash pool

**Problem.** With 1,792 disks, segments ended at 2 GiB and 32 GiB, so one held 94% of a checkpoint of 32,000 MiB. One server migrates a segment, so
[three links carried all migration](transfer-windows.md#three-workers-on-64-servers) while 256 GiB of flash filled.

**Choice.** From 130 disks on, a new file's segments are short enough that its flash pool holds eight for each server, but have at least 2 MiB for each pair of all disks.
That is 2 GiB on the cluster of the full-size runs, where the checkpoint now has 19 segments, and still 64 GiB from 1 TiB of flash for each server on.
Smaller clusters, clusters without flash and existing files are unchanged.

## What short segments cost

The first idea was to count the write pool's disks, which gives 2 GiB on 256 partitions of any size. Each writing node fetches each layout, so that fails the real checkpoint of 40 TB at 130 GB/s:

| Segment | Segments | Layouts of 256 groups | Requests a second from 63; 2,000 nodes | Leader, of a core |
| --- | --- | --- | --- | --- |
| 64 GiB | 582 | 1 MB | 120; 3,800 | 19% |
| 8 GiB | 4,657 | 7 MB | 950; 30,000 | 100% |
| 2 GiB | 18,626 | 29 MB | 3,800; 121,000 | Not run to its end |

The last column is from `scale_model` with 2,000 writers at the same request rates, without sockets, and includes planning. Its layouts have 768 groups, so it overstates the cost with flash. The rest is calculated.

Cells and chunks keep their 16 and 64 MiB in bases from 512 MiB on. But a shorter base is on fewer disks: with bases of 1 GiB, `restart_model` reads 55% of the disks' rate if segmented, against 79% with 64 GiB, and 69% either way if interleaved.
A segment of 2 GiB that spills has under 3 MiB on each of 768 pairs. So only a small flash pool gets short segments.

## Measurements

`workload_model` with a quarter of the lab: 16 servers of 24 disks and 4 flash partitions, 500 ranks that write 64 KiB, `link_mbit_s=2000 round_trip_ms=2`. The links allow writes of 1,907 MiB/s, or about 760 if everything migrates.
One seed, before moves had a budget for layout bytes. 64 servers needed too much memory. On this cluster the segment was 4 GiB, and is 512 MiB.

| Segment, MiB | 4,096 | 1,024 | **512** | 256 |
| --- | --- | --- | --- | --- |
| **Files of 48,000 MiB, 32 GiB of flash, 30 s** | | | | |
| Checkpoint, MiB/s; slowest write, s | 555; 2.2 | 540; 1.8 | 548; 1.9 | 564; 1.7 |
| MiB migrated; by this many servers | 5,345; 5 | 10,465; 14 | 12,442; 16 | 13,055; 16 |
| Hard disks busy | 9.3% | 0.7% | 0.9% | 1.0% |
| Moves | 200 | 127 | 273 | 432 |
| **Files of 8,000 MiB, 64 GiB of flash, 20 s** | | | | |
| Checkpoint, MiB/s; slowest write, s | 920; 1.3 | 761; 1.1 | 759; 1.9 | 754; 2.3 |
| MiB migrated; by this many servers | 126; 2 | 6,462; 9 | 5,438; 11 | 9,790; 16 |
| Moves; groups | 43; 1,174 | 74; 1,478 | 102; 1,586 | 195; 2,040 |
| MiB from the leader to clients | 52 | 109 | 128 | 173 |

Migrated bytes count only finished attempts. With 4 GiB, the hard disks' load in the first case indicates a spill, and the second case deleted its first file before any large segment had migrated.

- The backlog needed no change: it spreads segments over all servers.
- **Wrong guess: that faster migration would speed up the checkpoint.** It is as fast as before if the data must leave flash, and 17% slower if its files are deleted before the old code would have migrated them.

## The warnings about holes

Interleaved ranks drift apart, so an open segment can have over 4,096 holes until the slow ranks arrive. On flash that is 60% full, a worker tries such a segment after 0.5 s without a write to one object, and the leader rightly refuses.
The worker took that for a failure: it logged a warning, and backed off for up to 10 minutes, even after the holes were filled. Now the segment counts as incomplete, so the next write ends the delay.
A segment that is cold or closed still gives the warning. `OpenSegmentWithTooManyHolesMigratesSoonAfterTheyAreFilled` fails without the change.

## What remains

- **Migration crowds out its own job's writes.** While all servers migrate, a checkpoint of blocking 64 KiB writes falls from 1,850 to between 90 and 400 MiB/s for about 10 s, and with 256 MiB its median write from 16 to 140 ms.
  The likely cause is that chunks bypass the links' credit, and their windows aim at a queue of 40 ms.
- Each segment moves by itself, so shorter ones cost the leader more moves, groups and bytes.
- With ample flash, a file of up to 64 GiB still migrates at the rate of about one link. Segments that grow with their offset would serve both sizes, but need a new `SegmentSize` format.

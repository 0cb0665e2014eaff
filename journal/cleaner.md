# The cleaner

## Problem

`write-aged.toml` starts a checkpoint on disks that are 80% full, with garbage in every zone. It got 27% of its limit, and
never improved. The cleaner appended old data to the log, between the new checkpoint's pieces. Deleting that checkpoint
left each zone as full as its victims had been, so the same bytes were copied again for every checkpoint.

Figures are single runs of `workload_model`, or of `store_benchmark overwrite`.

## Options

| Option | Verdict |
| --- | --- |
| Let the cleaner and the writers take turns of a whole zone in one log | Not built: a 256 MiB zone would stall writers for over 4 s |
| A second log, with its own replay | Not built: recovery would have to order two logs |
| Write the copies to a zone of their own, flush, and log only their addresses | Chosen. Replay needs one rule more: a free zone that gains live bytes is in use |
| Clean while clients use under a fifth of the disk | Chosen too. Otherwise every burst starts with no free zones |

The log still takes the copies when there is no free zone to spare, or when one extent exceeds an eighth of a zone, so
the reserves that keep a full disk writable are unchanged. The log used to claim every free zone at each checkpoint; it now
takes a quarter of them while the cleaner runs. The cleaner also reads only live ranges, up to 8 MiB at once, where it read
windows of 2 MiB with their garbage. That was not measured apart from the separate zone.

| | Before | Separate zone | Also 45 s of spare time |
| --- | --- | --- | --- |
| `write-aged`, first 8 s | 111 MiB/s | 126 | 391 |
| The last 8 s of 30 | 139 | 356 | |
| Random 64 KiB overwrites, 85% full | 15.6 | 16.3 | |
| The same, with an index 4 times the cache | 0.7 | 1.4 | |

The first seconds cannot be fast: freeing a byte from zones that are 70% live passes over 3.3 bytes and writes 2.3.
Overwrites beyond the index cache still read a page for each write and each moved extent.

## Does `weights.toml` need cleaning?

It did. Its lightest writers keep a file for longer than the benchmark's 2.2 GiB logs took to wrap, so after 20 s no zone
was empty: victims were 6% live on average. Each 17 MiB zone then cost about six seeks and two flushes, and a checkpoint
followed every third. A heavy job got 77 MiB/s, against 91 on 8 GiB disks. The separate zone did not help (80 before it),
since that data is copied only once.

A zone for each job would avoid this, at the price of a seek for each turn; we did not build it. A 20 TB log takes two days to wrap,
so the benchmark now sizes its disks for the lifetime of the slowest writer's files, if memory allows. That changes the
benchmark and not the store: the same mix on small disks still pays for cleaning.

## Why `write-aged` still got 48%

On real processes it got 211 and 223 MiB/s, with small reads at a p99 of 22 and 35 ms. A map of each zone's live bytes, printed every
second, showed three causes, of which only the last was in the store. Figures are from `workload_model`, for two or three seeds.

| Change, each on top of the previous | MiB/s in 30 s | Once it has settled | Small read p99 |
| --- | --- | --- | --- |
| None | 217 to 227, or about 280 if no rank happened to fall behind | | 28 to 38 ms |
| The cleaner's reads count their bytes, so they no longer look seek-bound and preempt | The same | | 15 ms |
| A write that is overtaken in its file gives up its turn to an earlier file | 276 to 278 | 340 | 14 to 15 ms |
| Recent zones with deletions are postponed | 290 | 385 to 405 | 15 ms |

On real processes it now gets 275 to 279 MiB/s (59% to 60%) with a p99 of 14.5 to 16.0 ms, in three runs.

Five ranks had fallen a whole file behind, so three files were alive instead of two. And the emptiest zones were those between two
checkpoints. Cleaning them is cheap, but frees them only a second early, so the pool of free zones never grew to what the job needs.
A victim's score is now its free fraction over its cost, times the square of its age as a fraction of the unused space.

**The roofline is about 70%, below the target of 75%.** Each disk must first free 270 MiB for two files, from zones that are 33% to 48%
live. That passes over 465 MiB and writes 195 MiB: 5.2 s, or 5.7 s beside the small reads. The aging job's last writes take 0.6 s.
The other 23.7 s at the 90% of a fresh disk give 71%. We spend about 9 s, on a pool of 350 MiB and on seeks between three positions.

| Tried | Result |
| --- | --- |
| Age to the first power, with almost no fixed cost | No gain: a nearly empty zone still won |
| Age for every zone | Random 4 KiB overwrites fell from 6.4 to 5.5 MiB/s: their recent zones hold dead pages, and the rest stays |
| No postponement for zones that hold only pages | 280 against 288 MiB/s |
| Clean zones under half live ahead of need, also under load | 257 MiB/s: it competes with the checkpoint for a pool that is never used |
| Never run the cleaner as `system.urgent` | No change |

## Smaller benchmark disks

The old estimate counted a job's whole rotation window, up to 17 small files, and gave each job the bandwidth of all disks.
`ensemble-day.toml` took 90 GiB and now takes 23, at 4% less throughput; sixteen generated workloads took 34 to 95 GiB and now take 32 to 60. Eight of those that were run
at twice their stored data lost under 1% against disks that never wrap. Two workloads do not hold at that size:

| Workload | Twice the data | Larger |
| --- | --- | --- |
| `weights.toml` | Heavy job 80 MiB/s, worst share 0.70, slowest request 3.1 s | 2.3 times: 90, 0.95, 2.2 s. Never wrapping: 91, and the shares hold |
| `partitioned-processes.toml`, which overwrites at random | 536 MiB/s in all; 245 for a job that should get 330 | 2.5 times: 735, and a request of over 2 s. 2.7 times: 774, and all hold. Never wrapping: 802 |

In `weights.toml` the log wraps 3 s before the lightest writers delete their first file. The victims are a tenth live, in pieces of 256 KiB
that each cost a seek, so writers get half their rate until then. Starting the cleaner early gave a share of 0.76 to 0.86, or 0.94
with a weight of 5, and lost 2% to 7% more in total.

A second append position for slow writers was not built. In every commit it costs two seeks for 17 ms of data, or 35%. Collected for
150 ms it costs 7%, and delays those writers by as much. It would have to be on from the first write, long before the store can know whether
the log will wrap, to save 3% of this run. So such workloads keep disks of up to three times their data.
[Moves from memory](lifetimes.md) later gave slow writers zones of their own without that position.

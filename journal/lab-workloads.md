# The lab's workloads on an idle machine

**Problem.** The figures for [migration](migration.md) and [reads of bases](base-reads.md) came from virtual time, or from shortened runs on a loaded machine.

## Method

Commit ca56c93 ran the unchanged files of `workloads/` with `fairfs bench run`, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB. All disks are modelled in memory.
Rates and latencies come from `trace.csv`, by the file's `[expect]` table and without its `skip_s`. Misses are bold. No request failed or was retryable.

Disk figures are the differences of the models' own counters, from the `.control` files, over the same time. They are not those of the summary, which averages flash with hard disks.
Seeks are for each disk, and MiB/s for the pool. CPU time covers clients and servers, and includes the busy polling of flash shards. Preparation ends when the inputs have migrated.
The steal was 16, 11 and 33 core-seconds in the three rounds of 4 minutes, and 3 around the second run of each restart.

**There is no baseline.** `main-job` also ran three times on 0e91892, but the script that summarized the runs needed a field that its report lacks, and the figures were lost.
An [earlier comparison](flash-data-path.md#result) alternated shorter runs of other commits.

## Writes

| `lab-burst` | MiB/s (7,950) | p99, ms (5) | Readers' p99 (30) | Slowest, ms | Preparation, s | CPU s/GiB | Cores: clients, storage | Flash busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | **3,218** | **6.3** | 17.4 | 27 | 18 | 7.8 | 6.3, 16.7 | 46% |
| 2 | **3,111** | **6.1** | 18.2 | 28 | 16 | 8.2 | 6.6, 16.7 | 44% |
| 3 | **3,090** | **6.2** | 17.6 | 32 | 17 | 8.0 | 6.3, 16.3 | 44% |

The rate is steady, the hard disks are 1% busy, and nothing spills. A write takes 2.5 ms, of which the drive and its queue explain 0.2; the target allows 0.98.
The rest is in the clients, the transport and the servers' threads. At 8 s for each GiB, all 32 cores would give 4,100 MiB/s. No profile was taken here;
[the earlier one](flash-data-path.md) found the cost in wake-ups between threads.

| `lab-sustained` | MiB/s (1,500) | Small writer's p99, ms (3) | Readers' p99 (30) | Slowest, ms | Preparation, s | CPU s/GiB | Hard disks: busy, seeks/s, MiB/s written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | **1,084** | **62** | **36.6** | 1,110 | 7 | 16.0 | 77%, 15, 1,382 |
| 2 | **988** | **45** | **36.4** | 984 | 10 | 15.9 | 73%, 14, 1,290 |
| 3 | **1,055** | **76** | **35.9** | 952 | 10 | 16.8 | 76%, 15, 1,326 |

The small writer kept its rate, with 3.1 MiB/s (2.9). The checkpoint is below even the 1,200 MiB/s that two copies allow.

- The hard disks write 1.26 to 1.31 bytes for each byte of the checkpoint, as 8+2 should, so little or nothing spills. Flash is 12 to 13% busy.
- They are idle for a quarter of the time, and the rate oscillates with a period of about 2 s. Run 2 began with 1,800, 100, 1,700, 100, 1,600 and 500 MiB/s in its first seconds, and still varied from 300 to 1,600 in its last.
- `WritePacer` is the likely cause. It holds all of a job's replies on a drive, for up to 900 ms, and then releases them together. The checkpoint has a median latency of 7 to 8 ms and a p99 of 440 to 620,
  with a mean of under 2 ms at the disks. Segments would then complete in bursts, and leave the workers without work in between. No run without the pacer confirms this.
- Smooth pacing alone would not reach the target. With 7.5 MiB written for each seek, disks that are always busy give about 1,400 MiB/s, so runs must also grow.
- The causes of the two p99 misses were not traced. Flash is too idle to explain the small writer's.

| `main-job` | MiB/s (2,975) | p99, ms: `analysis` (15), `explorer` (15), `stations` (20) | Slowest, ms | Worst share | Preparation, s | CPU s/GiB | Busy, seeks/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3,012 | 14.4, 13.2, 13.1 | 1,550 | 0.99 | 5 | 7.4 | 98%, 24 |
| 2 | 3,024 | 13.5, 13.1, 14.0 | 1,248 | 0.99 | 5 | 7.2 | 98%, 24 |
| 3 | 2,986 | 14.8, **15.0**, 14.0 | 1,488 | 0.99 | 5 | 7.6 | 97%, 24 |

The one miss is by less than 0.05 ms. The further aim of 3,150 MiB/s is not met.

## Reads

| Workload | MiB/s | p99, ms | Slowest, ms | Preparation, s | CPU s/GiB | Hard disks: busy, seeks/s, MiB/s read |
| --- | --- | --- | --- | --- | --- | --- |
| `lab-restart-segmented` (1,760) | 2,087 | 515 | 880 | 29 | 2.4 | 98%, 15, 2,082 |
| | 2,107 | 514 | 871 | 27 | 2.1 | 99%, 15, 2,105 |
| `lab-restart-interleaved` (1,760) | 2,100 | 102 | 305 | 29 | 2.5 | 92%, 11, 2,108 |
| | 2,157 | 111 | 339 | 29 | 2.4 | 94%, 11, 2,152 |
| `lab-two-failures` (800) | 1,009 | 354 | 608 | 20 | Not measured | 86%, 32, 1,355 |

These p99s include the first seconds. The restarts match or exceed their figures in virtual time, 1,905 and 2,110 MiB/s.

**`lab-two-failures` holds only because its mean includes the 10 s before the failures**, at about 2,140 MiB/s. The other 30 s had about **630**, with single seconds of 300, and no upward trend.
The surviving disks read 3.5 MiB for each seek over the whole run, against 12 in the segmented restart, so decoding shortens the runs besides adding bytes. They wrote only 12 MiB/s, so repair is not the load. [Degraded streams](base-reads.md#degraded-streams) has the fix.

## The stall of 9 s did not recur

[One earlier run](base-reads.md#on-real-processes), at a load of over 100, had 454 MiB/s with waits of 9 s on idle disks. None of the runs above shows that, nor do two more on a machine with a load of 27 to 40,
with files of 6,000 MiB and for 12 s:

| Pattern | MiB/s | Slowest, ms | Preparation, s | Hard disks: busy, seeks/s |
| --- | --- | --- | --- | --- |
| Segmented | 1,820 | 564 | 20 | 98%, 24 |
| Interleaved | 1,769 | 268 | 10 | 88%, 21 |

So the earlier 1,041 MiB/s of interleaved ranks probably came from that load. The stall is still unexplained. A reading of `chunk_reader.cc` and `chunk_read_ahead.cc` found no wait of that length.
One untested lead is that admission may defer a read whose data is not yet fetched, and `ShouldHedge` ignores a request that is not in flight unless its disk is suspect. Repeated deferrals would thus be waits on an idle disk.

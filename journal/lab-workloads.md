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

## Commit 2fd9c0a7

A release build ran unchanged workloads, one at a time, on a 32-core AMD EPYC virtual machine with 128 GiB that ran nothing else. Its host was shared. The figures come from `trace.csv`, as above. No request failed.
In each of three rounds, 0e91892 ran `main-job`, and then 2fd9c0a7 ran `main-job`, `lab-burst`, `lab-sustained` and some of the single runs. 0e91892 has no flash.
`mixed-lifetimes` did not fit in the time and **was not run**. CPU time for each GiB and the disks' counters were not recorded.

The virtual CPUs waited far longer for the host than in the runs of ca56c93. The wait is known only for a commit's whole round, so it cannot be assigned to one workload.

| Round | 0e91892: wait in core-seconds, duration in s | 2fd9c0a7 | Single runs |
| --- | --- | --- | --- |
| 1 | 79, 71 | 605, 449 | Reads, `blocking-*`, `main-job-nearline` |
| 2 | 47, 53 | 92, 407 | `share*` |
| 3 | 189, 55 | 144, 176 | |

### The main job against its baseline

| Commit | Round | MiB/s (2,975) | p99, ms: `analysis` (15), `explorer` (15), `stations` (20) | Slowest, ms (2,000) | Worst share (0.8) |
| --- | --- | --- | --- | --- | --- |
| 0e91892 | 1 | **2,884** | **19.5**, **16.7**, 15.5 | 1,171 | 0.99 |
| | 2 | **2,874** | **18.7**, **17.4**, 15.4 | 1,254 | 0.99 |
| | 3 | **2,551** | **26.2**, **21.7**, 19.1 | 1,374 | 0.99 |
| 2fd9c0a7 | 1 | **2,974** | 14.8, 13.8, 13.5 | 1,905 | 0.99 |
| | 2 | **2,926** | **17.7**, **16.6**, 14.9 | 1,620 | 0.99 |
| | 3 | **2,833** | **19.6**, **18.6**, 17.1 | 1,476 | 0.99 |

2fd9c0a7 has the higher rate and the lower p99s in each round, but the longer slowest request. The median rates differ by 1.8%, which is less than the baseline's range, so this shows no gain.
All six rates are below the 2,986 to 3,024 MiB/s of ca56c93. That commit did not run here, so these runs cannot tell a regression since then from a busier host.

### Flash and migration

| `lab-burst` | MiB/s (7,950) | p99, ms (5) | Readers' p99 (30) | Slowest, ms (2,000) | Minutes for 40 TB, extrapolated (5) |
| --- | --- | --- | --- | --- | --- |
| 1 | **1,758** | **24.3** | **31.0** | 71 | **22.6** |
| 2 | **5,266** | **6.0** | 27.1 | 141 | **7.5** |
| 3 | **5,399** | 4.7 | **34.1** | 142 | **7.4** |

The last column is 5 minutes times 7,950 over the rate, which assumes that 16 times the servers and ranks give 16 times the rate.
Run 1 is in the round with the most waiting for the host. That may explain it, but it was not traced.

| `lab-sustained` | MiB/s (1,500) | Small writer: MiB/s (2.9), p99 in ms (3) | Readers' p99 (30) | Slowest, ms (2,000) |
| --- | --- | --- | --- | --- |
| 1 | **1,270** | 3.11, **17.9** | **31.6** | 995 |
| 2 | **1,264** | 3.11, **12.9** | **32.3** | 932 |
| 3 | **1,329** | 3.11, **9.6** | **33.2** | 914 |

These are better than the runs of ca56c93, but worse than the [shortened runs at real-time priority](sustained-writes.md#result), which had 1,368 to 1,493 MiB/s and a small writer's p99 of 3.3 to 7.0 ms.

| One run each | MiB/s | Slowest, ms |
| --- | --- | --- |
| `lab-restart-segmented` | 2,076 (1,760) | 920 |
| `lab-restart-interleaved` | 2,284 (1,760) | 423 |
| `lab-two-failures` | 1,561 (800) | 2,302 (3,000) |

The mean of `lab-two-failures` includes the 10 s before the failures; the rate after them was not recorded. Its slowest request was 608 ms with ca56c93.

### Fairness

One run each. `main-job-nearline` and the `share` workloads are not in `workloads/`.

| Workload | MiB/s, or worst share | Slowest, ms (2,000) |
| --- | --- | --- |
| `blocking-writers` | Ranks 215 (205), stream 73 (42) | 1,213 |
| `blocking-collective` | Ranks **251** (293), stream 86 (42) | 1,410 |
| `main-job-nearline` | Share 0.93 (0.8) | 1,542 |
| `share2-equal-readers` | Wide 128 (28), narrow 44 (28) | **3,231** |
| `share2-narrow-writer` | Stream 62 (16), narrow 27.5 (24) | **2,084** |
| `share2-other-replica-idle` | Stream **26.7** (120), narrow 27.2 (24) | **2,107** |
| `share2-wide-overwriter` | Wide 38.9 (21), narrow 23.1 (21) | 1,614 |
| `share7-segmented-checkpoint` | Checkpoint **66** (73), narrow 27.5 (24) | 1,643 |
| `share8-restart-reads` | Share 0.97 (0.8) | 1,624 |

Two are worse than in all [three runs of 2355ea1](gathered-requests.md#on-real-processes): `share2-equal-readers` held in each, and the stream of `share2-other-replica-idle` had at least 89 MiB/s.
Both ran in the round with the least waiting for the host, and may be regressions. Neither was repeated or traced.

## Commit 981ccc63

Release builds ran the unchanged workloads on the same kind of machine, checked from `trace.csv` as above. No request failed. In each of three rounds, 0e91892 ran `main-job`, and then 981ccc63 ran `main-job`,
`lab-burst --relay` and `lab-sustained`, each alone. Steal is the mean in cores during a run. The disks' counters were not recorded.

| `main-job` | MiB/s (2,975) | p99, ms: `analysis` (15), `explorer` (15), `stations` (20) | Slowest, ms | Worst share | CPU s/GiB | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 0e91892, 1 | **2,901** | **18.1**, **16.9**, 14.9 | 1,372 | 0.99 | | 0.7 |
| 2 | **2,822** | **18.7**, **18.0**, 17.0 | 1,576 | 0.99 | | 0.9 |
| 3 | **2,968** | **15.4**, 13.9, 14.3 | 1,141 | 0.99 | | 0.2 |
| 981ccc63, 1 | **2,927** | **18.1**, **15.6**, 15.0 | 1,607 | 0.99 | 7.3 | 1.0 |
| 2 | 3,016 | 14.7, 14.0, 13.4 | 1,470 | 0.99 | 7.3 | 0.1 |
| 3 | 3,016 | 14.7, 14.1, 13.6 | 1,324 | 0.99 | 7.3 | 0.1 |

The medians differ by 4%, but the baseline's runs had more steal. At similar steal the difference is 1 to 4%.

| `lab-burst` | MiB/s (7,950) | p99, ms (5) | Readers' p99 (30) | Slowest, ms | CPU s/GiB | Relay: MiB/s, CPU s/GiB | Minutes for 40 TB, extrapolated | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | **4,912** | **6.1** | **34.7** | 135 | 5.40 | 10,153, 2.10 | **8.1** | 0.4 |
| 2 | **5,047** | **5.3** | 24.9 | 124 | 5.35 | 10,224, 2.12 | **7.9** | 0.1 |
| 3 | **5,263** | **5.2** | **34.2** | 157 | 5.23 | 9,783, 2.23 | **7.6** | 0.0 |
| `--mounts 4` | **3,166** | **7.5** | 22.3 | 68 | 9.04 | | | 0.0 |
| Server 0 killed at 10 s | 5,397 before; 3,874 from 13 s | 5.8 | 108 | 1,101 | | | | 0.0 |

After the kill, three quarters of the drives give 96% of three quarters of the earlier rate, but only 43% of their own limit.

| `lab-sustained` | MiB/s (1,500) | Small writer: MiB/s (2.9), p99 in ms (3) | Readers' p99 (30) | Slowest, ms | CPU s/GiB | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | **1,315** | 3.11, **14.4** | **34.3** | 974 | 15.2 | 0.2 |
| 2 | **1,339** | 3.11, **11.3** | **33.9** | 913 | 14.7 | 0.1 |
| 3 | **1,373** | 3.11, **10.1** | **32.3** | 936 | 13.9 | 0.0 |

| One run each | MiB/s | Slowest, ms |
| --- | --- | --- |
| `lab-restart-segmented` | 2,108 (1,760) | 940 |
| `lab-restart-interleaved` | 2,284 (1,760) | 628 |
| `lab-two-failures` | 1,695 (800); 2,458 before the failures, 1,450 after | 1,622 (3,000) |
| `restart-two-jobs`, with `erasure_code = "4+2"` and disks of 3 GiB, so that its files migrate | 651 and 669 (405); share 0.97 | 1,650 |
| `log-lines` | 55.7 (50) | 742 |
| `mixed-lifetimes` | 327 (325); readers' p99 12.1 ms (20) | 525 |

### Fairness with 981ccc63

To fit three runs of each, **three workloads ran at once**, on 7 cores each, beside [a fill of the namespace](metadata-scale.md#43-million-files) on the other 11. So did the last three rows above. `main-job-nearline` ran alone. Steal was at most 0.4.

| Workload | MiB/s, or worst share | Slowest, ms (2,000) |
| --- | --- | --- |
| `blocking-writers` | Ranks 206.8, **204.95**, 206.7 (205); stream 74, 72, 72 (42) | 1,203, 1,519, 1,475 |
| `blocking-collective` | Ranks **251, 246, 243** (293); stream 84, 83, 81 (42) | 1,177, 1,205, 1,525 |
| `main-job-nearline` | Share 0.92, 0.93, 0.90 (0.8) | 1,558, 1,589, 1,546 |
| `share2-equal-readers` | Wide 144, 141, 139 (28); narrow 44, 46, 46 (28) | 1,593, 1,953, 1,604 |
| `share2-narrow-writer` | Stream 86, 68, 113 (16); narrow 28.2, 27.7, 28.4 (24) | **3,005**, 1,501, 1,501 |
| `share2-other-replica-idle` | Stream 134, 123, **91** (120); narrow 27.9, 27.9, 27.7 (24) | 1,501, 1,501, 1,501 |
| `share2-wide-overwriter` | Wide 34, 34, 37 (21); narrow 23.4, 24.0, 24.4 (21) | **2,229**, 1,774, 1,656 |
| `share7-segmented-checkpoint` | Checkpoint 91, 92, 83 (73); narrow 29.1, 28.8, 28.0 (24) | 1,628, 1,628, 1,718 |
| `share8-restart-reads` | Share 0.98, 0.97, 0.97 (0.8) | 1,538, 1,599, 1,577 |

### Other programs

These ran alone, except that the everyday work on hard disks and the faults shared the machine as above.

| Program | Result |
| --- | --- |
| `unthrottled-latency`, medians in us | 4 KiB reads 52, 49, 57; 4 KiB writes 114, 104, 113; 64 KiB writes **157, 185, 181** (150) |
| `fio`, 32 processes with 256 MiB each in requests of 1 MiB, on a new mount each time; 10 servers with sparse files on tmpfs | Writes **2,348, 2,453, 2,402** MiB/s; reads **4,051, 3,959, 3,688** (4,096) |
| `shared_load CONFIG 4000 100 4`, 8 reference disks | 14.6 s, no stale read; another job's p99 was 27 ms |
| `fairfs_inject_faults --fault-count 30`, seeds 1 and 2 | No violation in 226,166 operations. Longest stalls: storage 1.41 and 1.29 s, leader 1.51 and 1.41, etcd 0.90 and 1.25, whole cluster 1.41 and 1.63 |
| `everyday_benchmark.py` | [The manual](../docs/performance.md#everyday-work) has the runs. Locally, xarray's opens took 1.55 s and `ncra` 1.98. `--mounts 16` created 3,853 empty files a second |
| `mpi_benchmark.py --flash` | **Not measured.** We passed it a malformed option, and the build for a second attempt exceeded its timeout |

Three results are clearly worse than earlier ones, and none was traced:

- The everyday work with flash, above all write-behind, with 49 and 52 MiB/s against [136](earlier-measurements.md#everyday-work-with-release-030-and-with-the-first-flash-pools). That was at real-time priority, with half the sizes, on another machine.
- One mount's rates, against [over 4,000 and 7,500 MiB/s](io-threads.md#the-mount), also on another machine.
- In `compare_policies.py`, on a machine with a load of 24 to 42, the narrow job without load-aware placement got 18 MiB/s in the burst, against [48](earlier-measurements.md#policies-with-commit-967da5f). With the defaults it still gets 60.
  The ordering keys no longer lowered the p99.

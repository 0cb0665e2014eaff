# Earlier measurements

These figures stood in the manual until 0.4.0. They are of releases 0.1.0 to 0.3.0 or of later commits, and each section is as it was written then.
Unless it says otherwise, the machine and the method are those of [the workloads](../docs/performance.md#workloads).

## Against release 0.2.0

Three alternating runs of commit 364ba28 and of 0.2.0, by the method of the next section. Cells give the median and range in MiB/s.
No request failed. The steal of a run, with that of everyday work, was 11 to 49 for 0.3.0, and 2 to 146 for 0.2.0.

| | 0.3.0 | 0.2.0 | Limit | Target |
| --- | --- | --- | --- | --- |
| `main-job`, checkpoint | **2,887** (2,874-2,905) | **2,829** (2,821-2,965) | 3,500 | 2,975 |
| `restart-read` | 1,771 (1,770-1,785) | 1,765 (1,743-1,770) | 2,048 | 1,430 |

## Random variations

Each seed varies the disks, the pattern, the competing jobs and the fault of `main-job`. No seed was used for tuning.
One run each, on commit 88d8ddd:

| Seed | Servers; seek | Fault | Checkpoint, MiB/s | Read p99, ms | Share (0.8) | Slowest request, s | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 920001 | 8; 0.1 ms | | 627 (572) | **6.1** (5) | 0.96 | 1.08 (2) | 12 |
| 920002 | 10; 9 ms | A server is killed | **378** (385) | **40.5** (31.7) | 0.95 | **3.02** (3) | 3 |
| 920003 | 8; 0.1 ms | A disk is 3 times slower | 660 (553) | 1.8 (5) | 0.99 | 1.06 (3) | 1 |
| 920004 | 9; 3 ms | | 636 (532) | 10.5 (10.6) | 0.98 | 0.67 (2) | 23 |
| 920005 | 8; 0.1 ms | A disk is 3 times slower | 761 (653) | 4.5 (5) | 0.99 | 1.25 (3) | 3 |
| 920006 | 8; 3 ms | A disk is 7 times slower | 613 (522) | 9.5 (10.6) | 0.99 | 1.52 (3) | 0 |

## The main job against release 0.1.0

`main-job` has 64 servers, and its checkpoint's limit is 3,500 MiB/s. The two commits alternated; cells list the rounds in order.

| `main-job` | 88d8ddd | 0.1.0 (c1e1159) | Target |
| --- | --- | --- | --- |
| Checkpoint, MiB/s | **2,916**, **2,971**, **2,559** | **2,347**, **2,134**, **2,679** | 2,975 |
| Analysis p99, ms | **18.4**, **15.9**, **26.0** | **45.3**, **36.3**, **24.4** | 15 |
| Explorer p99, ms | **16.8**, **16.5**, **24.1** | **42.5**, **29.9**, **22.5** | 15 |
| Stations p99, ms | 14.4, 14.2, **20.3** | **36.0**, **24.8**, 18.6 | 20 |
| Share | 0.99, 0.99, 0.99 | 0.96, 0.95, 0.96 | 0.8 |
| Slowest request, s | 1.46, 1.27, **2.55** | 1.85, 1.96, 1.77 | 2 |
| Steal | 35, 12, 153 | 360, 307, 152 | |

Throughput and read latency follow the steal, so these rounds do not show that 88d8ddd is faster. In the only round with equal steal it is 4.5% slower.
In [another benchmark](performance-after-0.1.0.md#against-release-010) with a steal of at most 16, release 0.1.0 reached 2,988-3,004 MiB/s with
an analysis p99 of 12.8-**15.0** ms. The best run of 88d8ddd is 1% below that throughput, and has a higher p99.
Under a steal of 96 to 763, commit 651a974 was [10 to 19% slower than the release](write-order.md#what-remains), and its slowest requests took about twice as long.

Before 0.1.0, `checkpoint-alone` got 376 MiB/s in a run of 8 s with `--set cluster.policy=in_place` (arrival order, and a seek for
each write). That is a tenth of the 3,839 MiB/s of 0.1.0's default.

## Half of restart-segmented on 8-core virtual machines

`restart-segmented` does not fit those machines. This is half of it: 8 servers, 4,000 MiB, 320 writers and 50 readers on two clients.
The commit before the [client's read-ahead](../docs/library.md#read-ahead) alternated with ddbe5b4.

| Steal in each run | ddbe5b4, MiB/s of 1,024 | Slowest request | 194a538, MiB/s | Slowest request |
| --- | --- | --- | --- | --- |
| 4-10 | **680**, **672** | 1.7, 1.9 s | 203 | 1.7 s |
| 45-74 | **367**, **353**, **347** | **6.2-6.5 s** | 42, 43, 37 | 4.5-5.2 s |

## MPI programs, 0.3.0 against 0.2.0

Three alternating runs of each release on the 32-core machine, through four mounts on eight **modelled** disks. Cells give the median and range in MiB/s,
and the median's percentage of the limit: 512 MiB/s for writes and 1,024 for reads. Misses are bold. One run of 0.3.0 (commit d3f7d54) had a steal of 65, and the others at most 1.1.
16 ranks write and 12 restart, except for `pieces`, which has 32 for both. The number in a row's name is the count of aggregators (`cb_nodes`).

| Row | Write, 0.3.0 | 0.2.0 | Target | Restart, 0.3.0 | 0.2.0 | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `mpi-io-1` | 327 (322-331), 64% | 328 (320-334) | 60% | 630 (618-652), 62% | 608 (605-642) | 50% |
| `mpi-io-8` | **377** (287-386), **74%** | **378** (359-381) | 85% | **285** (198-323), **28%** | **328** (312-360) | 70% |
| `pieces` | 255 (254-258), 50% | 257 (257-262) | | **623** (602-668), **61%** | **615** (613-682) | 70% |
| `rows-write-behind` | 34 (34-35), 7% | 423 (374-430) | | | | |

## Everyday work, 0.3.0 against 0.2.0

| Work | 0.3.0 | 0.2.0 | Local | Target |
| --- | --- | --- | --- | --- |
| `import xarray`, first time | 5.7 s (5.5-6.5) | 5.0 s (4.9-5.0) | 0.5 s | |
| The second time | **1.59 s** (1.53-1.74) | **1.22 s** (1.08-1.23) | 0.5 s | 1.5 times local |
| Opening 500 uncached NetCDF-4 files of 1 MiB with xarray | 8.4 s (8.1-8.6) | 6.9 s (6.7-7.7) | 1.5 s | 12 s |
| `ncra` of them | **8.3 s** (8.1-8.4) | **7.2 s** (6.4-7.2) | 1.9 s | 6 s |
| The same beside a checkpoint of 347 MiB/s | 10.5 s (10.1-10.6) | 9.1 s (9.0-9.6) | | 1.5 times as long |
| `ls -l` of 20,000 files, uncached | **3.2 s** (3.2-3.4) | **2.7 s** (2.6-2.8) | | 1 s |
| `find -mtime` of them | **1.63 s** (1.58-1.81) | **1.12 s** (1.09-1.13) | | 1 s |
| `du` of them | **1.67 s** (1.57-1.85) | **1.03 s** (0.98-1.16) | | 1 s |
| `tar x` of 2 KB files | **162/s** (154-166) | **160/s** (153-160) | | 200/s |
| Create, from 8 processes with a directory each | **1,810/s** (1,800-1,860) | **1,750/s** (1,720-1,760) | | 5,000/s |
| `stat` | **14,200/s** (13,900-15,800) | **27,500/s** (24,400-28,200) | | 50,000/s |
| Remove | **2,380/s** (2,310-2,420) | **2,450/s** (2,360-2,510) | | 5,000/s |

## Variants of the main job

- With 16 KiB pieces or an 8 ms flush, blocking ranks have too little in flight: if every commit held all of it, flushes would
  still take 12% and 21% of the time. The `deep` variants have four writes in flight for each rank. A read cannot preempt a flush.
- `write-aged` is 80% full with garbage in every zone. It gets a third of the limit for 10 s, while the cleaner frees room for
  two checkpoints, and 60% over 30 s on real processes; the disks allow about 70%. After that, deletions free whole zones.
  In `write-aged-idle` the cleaner has had 45 s for that. Random overwrites on a full disk stay [slow](../docs/disk-format.md#measurements).

## Against other file systems

Each system gets 8 **modelled** disks (128 MiB/s, 4.5 ms seek, 1 ms flush) as loop devices on a FUSE daemon, or unthrottled loop
devices on memory, with one server for each disk and two durable replicas. The peers are Debian 12's Ceph 16.2, through librados,
and GlusterFS 10.3, through libgfapi. Cells are the median and range of three alternating runs, in MiB/s unless stated.
The ratio is to the better peer.

| Workload | Limit | fairfs | Ceph | GlusterFS | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `main-job-small`, checkpoint | 466 | 402 (399-404) | 186 (183-188) | 65 (61-73) | 2.2 | 2.4: missed |
| `main-job-small`, read p99 in ms | | 9.9 (9.3-10.9) | 25.5 (24.1-26.3) | 52 (41-52) | 0.39 | 0.33: missed |
| `restart-read-small` | 1,024 | 797 (794-804) | 109 (106-113) | 344 (333-387) | 2.3 | 4: missed |
| `sequential-write` | 512 | 470 (468-471), 92% | 358 (356-373), 70% | 304 (294-306), 59% | 1.3 | |
| `sequential-read` | 1,024 | 966 (962-967), 94% | 712 (636-736), 70% | 848 (500-882), 83% | 1.1 | |
| `unthrottled-checkpoint` | | 2,348 (2,225-2,490) | 951 (928-962) | 547 (536-556) | 2.5 | 2 |
| `sequential-write`, unthrottled | | 2,956 (2,678-3,017) | 2,125 (1,997-2,317) | 2,082 (2,061-2,201) | 1.4 | 2: missed |
| `sequential-read`, unthrottled | | 6,103 (6,076-6,186) | 5,634 (5,576-6,056) | 3,564 (2,967-3,657) | 1.1 | 2: missed |

Where a peer wins:

- Ceph has the lower p99 for unthrottled `sequential-read`, 51 against 59 ms, and a faster [`cp` on a mount](../docs/mount.md).
- The `sequential` workloads give fairfs one client thread for four processes. With one thread for all, it moves about
  1,600 MiB/s on unthrottled disks, less than either peer.

How the comparison is set up:

- fairfs has its default settings. The peers have the best [that we found](peers.md) for each modelled workload, and few
  were tried on unthrottled disks. GlusterFS's files are preallocated, and for `main-job-small` and `sequential-write` also written
  once, before the timing. Neither peer deletes old checkpoints, and Ceph has no metadata server.
- `compare.py` prints the devices' counters. Every system writes at least twice the application's bytes, flushes, and delivers
  the small reads at their full rate. Only GlusterFS reads from a cache: up to 6% of `restart-read-small`, and 40-50% of unthrottled
  `sequential-read`.
- The model has no drive cache, and Ceph has no SSD for its log. Real hardware would favour the peers more.

## The metadata leader at the lab's size

Release 0.1.0. 64 machines have 24 small disk files each, and `connection_storm` runs 4,000 separately connected clients on 16 more.
Half of them move through one file at the pace of 40 TB in 10 minutes, so they fetch every layout, but write only a few
bytes four times a second. One run of 80 s; the ranges are over its last three 20 s windows.

| Part | Of one core (25%) |
| --- | --- |
| The leader's state machine thread | 14-15% |
| Its socket thread | 16-17% |
| The whole leader process, with under 100 MiB of memory | **32-35%** |
| The busiest etcd member | 19-21% |

At the start, all clients had opened the file after 3.4 s and written after 6.9 s.

## 500 servers

Release 0.1.0. `connection_storm` with 4,000 clients on 16 machines, against 500 storage machines of one core. One run:

| Event | Result |
| --- | --- |
| The clients connect and open one file at once | All open after 1.8 s, and all have written after 2.4 s |
| One storage server is killed | Slowest write 1.4 s |
| All others are killed and restarted at once | Slowest write 2.2 s |
| The metadata leader | 21% of a core without clients, 24-29% with them; 137 MiB |

The times leave out one client machine, for which the network reported missing links to many servers. Some of its writes
waited for up to 120 s, and then succeeded. Every client read its last write back.

## Measured on one machine

Release 0.1.0. On 32 cores, 256 storage server processes start in 0.9 s, restart after SIGKILL of everything in 1.6 s, and hold about 7 MiB of private
memory each. With `connection_storm` in 16 processes, 4,000 separately connected clients open and write one file within
0.8 s, and their slowest write across that restart takes 2.3 s.
A transport holds 19,500 idle connections in 27 MiB (`transport_benchmark`).

## Simulated

Release 0.1.0, except for the leader with leases and moves.

`build/bin/workload_model` runs the same scaled workload, which `tools/scaling/scaled_workload.py` prints, in virtual time.
With `round_trip_ms=3` and 8 to 64 servers, it gives 92-93% of the limit, a read p99 of 15 ms and shares of 0.82 to 0.89.

`build/bin/scale_model SERVERS DISKS WRITERS READERS JOBS SECONDS` runs the production client, metadata and storage
logic in virtual time. Each client is a node of its own. The writers move through one file at the pace of 40 TB in 10
minutes for each 1,536 disks, so they allocate and fetch every layout, but write one byte in each segment. Each reader
reads once a second.

| Arguments | Leader: messages/s | MB/s | Of one core | Each server: control messages/s | MB/s |
| --- | --- | --- | --- | --- | --- |
| `8 24 250 250 20 60` | 2,500 | 1.1 | 1% | 4,400 | 0.38 |
| `64 24 2000 2000 20 600` (the lab, all 40 TB) | 8,600 | 15 | 11% | 5,200 | 0.65 |
| `250 1 500 500 250 60` | 8,100 | 3.9 | 4% | 630 | 0.32 |
| `1000 1 2000 2000 1000 20` | 22,100 | 23 | 13% | 750 | 1.2 |

The leader's CPU time leaves out sockets, etcd and RocksDB. The lab's row takes half an hour and over 16 GiB; none of its
2.4 million operations took over 15 ms. A server's control traffic grows with its replica partners, the logarithm of the number
of shards and the number of active jobs, not with clients. An idle server of 24 disks holds 25 to 42 MiB.

## Metadata servers, release 0.1.0

The figures in this section are of release 0.1.0. Ranges are over two to four runs of 2 s, and other figures are single runs, on an otherwise idle 32-core AMD EPYC
virtual machine with one disk for all six processes. RocksDB's files were in the page cache.

| Operation | Below 1 million files | 20 million files | Target |
| --- | --- | --- | --- |
| Create, as open and close | 49,000 to 67,000/s | 49,000 to 61,000/s | 50,000/s |
| The same with 8,192 in flight | 52,000 to 61,000/s | 58,000 to 73,000/s | 50,000/s |
| Create, as `mknod` | | 80,000/s | 50,000/s |
| Stat among 10,000 files | 318,000 to 515,000/s | 321,000 to 513,000/s | 200,000/s |
| Stat among all files | 325,000 to 448,000/s | 240,000 to 293,000/s | 200,000/s |
| The same in the first pass after a start | | 125,000 to 188,000/s | |
| Open during another job's 8,192 concurrent creates, p99 | 19 to 34 ms | 14 to 17 ms | 20 ms |
| 2,000 new clients open one file and allocate one segment | 0.21 to 0.37 s | 0.30 s | 1 s |
| 2,000 new clients create a file each | 0.15 to 0.20 s | 0.20 s | 1 s |
| Open, stat and unlink of a 40 TB file (`large`) | 3.6, 0.3 and 4.6 ms | | 100 ms |

Creates and the p99 depend on etcd's commit time. A lone open took 1.4 to 3.4 ms in these runs. When it took 7 ms,
in a build that differed only in its page size, creates fell to 30,000/s and the p99 rose to 30 ms.

On a busy machine, the longest request of the `failover` phase took 1.6 s when the leader was killed, 2.2 s when it was
paused and 1.0 s when an etcd member was paused. With 20 million empty files, each metadata directory takes 1.5 GB
and each etcd directory 0.5 GB.

## The mount, release 0.1.0

The figures in this section are of release 0.1.0, whose mount had no caches, no read-ahead and requests of at most 1 MiB.
They were measured on one 32-core AMD EPYC virtual machine (Linux 7.3) with 8 storage servers, each on one modelled disk
(128 MiB/s, 4.5 ms seek, 1 ms flush), while other work kept the load average between 20 and 90. A cell with two
figures shows two runs.

**The main job.** `tools/mount_benchmark.py main-job --duration-s 10 --mount-count N` runs
`workloads/main-job-small.toml` from 266 real processes, and then through the library.

| Mounts | Checkpoint, MiB/s | Library, MiB/s | Ratio | Read p99, ms | Library's read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 4 | 403, 401 | 412, 414 | 98%, 97% | 11.1, 11.7 | 10.6, 11.4 |
| 1 | 379, 377 | 408, 411 | 93%, 92% | 14.6, 15.7 | 54.0, 16.5 |

One thread serves a mount, and the kernel runs the opens of one file in turn, so 250 writers on one mount
delay its readers to about the 15 ms target.

**Shares.** `tools/mount_benchmark.py weights` runs two fio jobs, each of 64 writers, on one mount.

| Run | Weight 1, MiB/s | Weight 3, MiB/s | Of their shares |
| --- | --- | --- | --- |
| 8 s | 118 | 356 | 100%, 100% |
| 10 s | 132 | 354 | 109%, 97% |
| 10 s, load average 70 | 56 | 150 | 109%, 97% |

A job gets its share only if it keeps enough requests in flight: with 32 writers each, the heavier job got 90%.

**One stream**, in MiB/s, from `tools/mount_benchmark.py stream`. Both systems keep two replicas on the same
kind of block device.

| Command | Durable on | fairfs | ceph-fuse |
| --- | --- | --- | --- |
| `dd bs=64K oflag=dsync` | Each write | 18.9, 19.0 | 2.6, 2.5 |
| `dd bs=1M oflag=dsync` | Each write | 63, 65 | 5.0, 5.0 |
| `FAIRFS_WRITE_BEHIND=64MiB cp`, `sync` | `sync` | 390, 350 | 218, 187 |
| `cp`, `sync` | fairfs: each write; Ceph: `sync` | 68, 70 | 181, 177 |
| `cp` from the mount | | 304, 270 | 36 (one run) |

Without write-behind, `fairfs layout set DIRECTORY --stripe-unit 256KiB` spreads each 1 MiB write over four
replica groups: one `dd bs=1M` gets 117 MiB/s with it and 73 without.

**IOR and mdtest** (4.1 development version), with 16 ranks split over two mounts. IOR also had
`-w -r -R -C -G 1`, so another rank verified each byte.

| Command | Write, MiB/s | Read, MiB/s |
| --- | --- | --- |
| `ior -a POSIX -t 1m -b 64m -F` | 381, 334 | 546, 502 |
| `ior -a POSIX -t 64k -b 64k -s 400` | 211, 145 | 388, 304 |
| `ior -a MPIIO -c -t 1m -b 1m -s 32` | 109 | 287 |

| `mdtest -n 200 -u`, operations/s | Create | Stat | Remove |
| --- | --- | --- | --- |
| Files | 1779, 1294 | 8511, 7908 | 2886, 1619 |
| Directories | 2402, 1810 | 8209, 7767 | 2758, 1649 |

## Simulation, release 0.2.0

20,000 seeds from 5000000 injected 136,006 faults into 13.4 million operations, with no violation, and 5,000 seeds from 7500000 found none either.
With `--move-pressure`, none of 5,000 seeds from 7400000 has a wrong answer. Two of them (7402024 and 7402937) fail with a read of 4.1 s in a healthy
cluster: the final check starts about 250 reads at once, and the simulated disks serve under 100 a second each.

## Planted bugs

`--planted-bug NAME` plants a bug from outside, so production code has no fault hooks. A test
detects each bug. The last two need `--move-pressure`. The counts of the first four are of release 0.1.0.

| Name | How it is planted | Random seeds that detect it |
| --- | --- | --- |
| `acknowledge-before-flush` | Disks ignore flushes | 500 of 500 |
| `acknowledge-one-copy` | The secondary's reply is forged | 498 of 500 |
| `apply-retry-twice` | Each attempt gets a new request id | 17 of 500 |
| `read-without-lease` | Lease grants are forged | 6 of 600; the test injects only partitions, and then 12 of 300 |
| `seal-forgets-range` | A seal's reply loses its last range | 73 of 100 |
| `seal-does-not-fence` | Writes get the generation of the last seal | 61 of 100 |

## The store

`store_benchmark` runs the store on the reference disk model in virtual time, with commits of 2 MiB and
2,000 clients. CPU figures are from one core of a 32-core virtual machine.

| Arguments | Result |
| --- | --- |
| `stream` (1 GiB disk) | 118.5 MiB/s, where 2 MiB commits allow 120.3; 1.009 bytes written for each byte of data; restart in 0.4 s, or 2.3 s with the longest log |
| `index --disk-size 20TB` | 2.0 million objects of 8 MiB take 568 MiB (3.3 GiB for 100 TB); restart in 6.5 s of disk time, or 14.6 s with the longest log, plus 2 to 3 s of CPU time |
| `append` | 307,000 records of 64 KiB for each second of CPU time, with the source in the CPU's cache |

Uniformly random overwrites at 85% full, in the second pass over the data:

| Arguments of `overwrite` | Index | MiB/s | Write amplification |
| --- | --- | --- | --- |
| none (64 KiB, 1 GiB disk) | Cached | 16.8 | 3.0 |
| `--index-cache 512KiB` | 4 times the cache | 1.5 | 4.5 |
| `--piece-size 4KiB --disk-size 256MiB` | Cached | 6.4 | 5.1 |
| The same with `--index-cache 7MiB` | About the size of the cache | 4.3 | 7.8 |

The default cache covers about 10 GiB of 64 KiB writes or 0.7 GiB of 4 KiB writes on each disk. Random
overwrites of a larger set read a page for each write, and for each extent that the cleaner moves.

## Restarts

Percentages of the **modelled** disks' limit on commit ddbe5b4, one run each; the target is 70%. The readers start 2 s after the
writers in virtual time, and 1 s after them on real processes. The two real columns are from 8-core virtual machines.

| Workload | Virtual time | Real, steal of 106 in all | Real, steal of 307 in all |
| --- | --- | --- | --- |
| `read-drift-10ms` | 85 | 88 | 83 |
| `read-drift-20ms` | 87 | 87 | 77 |
| `read-file-per-process` | 83 | 81 | **57** |
| `read-ior` | 85 | 82 | **24** |
| `read-segmented-both` | 75 | 76 | **61** |
| `read-segmented-few` | 82 | 73 | **52** |
| `read-segmented` | **60** | **45** | **29** |
| `restart-read` | 82 | | |
| `restart-file-per-process` | 83 | | |
| `restart-segmented` | 74, slowest request 1.3 s | | |

## Many clients that read the same files

On an 8-core virtual machine with 32 GiB and release 0.2.0, `shared_load` ran 4,000 clients with a mount's lookup and data caches, but no kernel and no read-ahead across files. All read the same files of 1 KiB
while one is replaced. The target is 1,000 files in 20 s. The leader's thread is the limit, because each client's first open of a file is a transaction.

| Files | Time | Stale reads | The replacement | p99 of another job's open (20 ms) |
| --- | --- | --- | --- | --- |
| 100, three runs | **27.8 s** (27.5-28.1) | 0 | 0.32 s (0.23-0.54) | **146 ms** (142-168) |
| 500, one run | **174 s** | 0 | 0.59 s | **149 ms** |

With 1,000 files the clients need over 32 GiB of memory.

## Scans

One run on commit 9727394, with a steal below 1.

| Command | Files/s | Files for each CPU second of the leader's event loop |
| --- | --- | --- |
| `find` after a restart | 263,000 | 310,000 |
| `find` again | 567,000 | 640,000 |
| `purge` | 128,000 | 133,000 |

Two jobs with weights 1 and 4 completed 3 and 18 scans in 10 s.

## The leader with leases and moves

| Arguments | Phase | Of one core (25%) | Moves |
| --- | --- | --- | --- |
| `64 24 2000 2000 20 12` | Interleaved ranks | 11%; 13% in the busiest second | 0 |
| `64 24 2000 100 20 12 1` | Ranks with regions, steady | 11% | 0 |
| | The 6 s in which all segments leave the 24 slow disks | **108%** | 1,670 |
| | The next 2 s | 25% | 9 |

So a slow server costs the leader about 6 s of CPU, which is 1% of a checkpoint of 10 minutes. Virtual time does not wait for the leader, so real
moves would take longer.

## Separate machines

The machines were not selected. They share their hosts with others, their processors differ by up to a factor of 2, and
their traffic passes through tunnels. With 64 servers, steal time was 2 to 4% on the median machine and 17 to 34% on the worst.
The figures are of commit `88d8ddd`, except for mounts, 16 servers and two of the three library runs, which are of `bc41591`.

## Separate machines under faults

Two runs of 160 s on 64 servers, through the library. Each cell gives a run on a new cluster, then one on a cluster that had
already run 250 s of this workload. The bandwidth that remains is the healthy limit less 3 disks for the narrow job,
0.75 for the slow disk and 1 for the destroyed server. Shares count from 3 s after the fault.

| Seconds | Condition | Checkpoint, of what remains (85%) | Slowest checkpoint write, s (3) | p99 of all small reads, ms (100) | Worst share in 10 s (0.8) |
| --- | --- | --- | --- | --- | --- |
| 0-20 | None (targets 90% and 20 ms) | 94%, **87%** | 0.7, **3.7** | **23**, **30** | 0.98, 0.97 |
| 20-45 | A narrow job of the checkpoint's weight on 3 servers | 98%, **36%** | 1.6, **22.5** | 23, 48 | **0.18**, **0.47** |
| 50-75 | One disk four times slower | 95%, 86% | 1.9, **3.8** | 22, 35 | 0.98, 0.92 |
| 85-110 | Power loss of a server, restarted after 5 s | 92%, **82%** | 2.0, **5.0** | 29, 43 | 0.99, 0.98 |
| 110-135 | A server partitioned for 5 s | **70%**, **82%** | **12.0**, **5.3** | **155**, **104** | 0.90, 0.99 |
| 135-160 | A server destroyed | **82%**, **73%** | **8.7**, **7.6** | **230**, **2,476** | 0.95, 0.94 |

- **Performance falls after two to three minutes at peak, even without a fault.** In a third run, which had only the narrow job
  and followed three runs of 30 s, seconds 60 to 160 gave **84%** of the limit, writes of up to **6.4 s** and a small-read p99 of **158 ms**.
  The cause is not known, and the later rows above probably include this effect. It does not appear with all servers on one machine.
- **A narrow job can stall other jobs' requests until it ends.** In all three runs, 1 MiB reads of the streaming reader of weight 1 waited
  for up to **25 s**, which is the low share above.
- The metadata leader used 20% of a core in the first run and 25% in the second, and 38% in its busiest second.

## Power losses on separate machines

Five virtual machines with two disks each, three of them also with metadata and etcd, lost power together ten times, which dropped
their unsynced writes. Each time four restarted up to 8 s apart, and another one stayed dead until the next power loss, so each round needed
`fairfs disk accept-loss`. None of 173,803 operations broke a promise, and all 8,777 files read back.

## The cost of security

Measured on a 32-core virtual machine with modelled disks, in three alternating runs each.

| | Disabled | Cluster key | MUNGE user |
| --- | --- | --- | --- |
| Checkpoint bandwidth in `main-job-small.toml`, MiB/s | 411-413 | | 408-412 |
| Opening 4,000 connections to one server (`transport_benchmark --authentication`), s | 0.34-0.37 | 0.51-0.53 | 0.66-0.68 |
| Capability check, us of CPU per request | none | none | 0.7 |

## Repair

| Arguments | Lost | Largest part on one partner | Time to copy | Multiple of one disk's bandwidth |
| --- | --- | --- | --- | --- |
| `64 49152 30 4` | 12.5 GiB | | 4.4 s | 22.7 |
| `64 32768 30 4` | 8.3 GiB | 512 MiB | 4.4 s | 15.1 |
| `64 16384 30 4` | 4.1 GiB | 294 MiB | 2.8 s | 11.9 |
| `64 4096 30 4` | 1.0 GiB | 240 MiB | 2.2 s | 3.8 |
| `32 1024 85 4 overwrite`; no write fails | 750 MiB | | 2.0 s | 2.9 |

The times start with the copy, 15 s after the failure. A repair takes as long as one disk needs to read the largest part, plus 0.3 to 0.5 s.
A file gives each partner 256 MiB before it takes the next, so repairs of under about 9 GiB miss the goal of 16. At the first rate, a disk with 10 TB takes an hour.
In a cluster of fewer than 64 disks half of them are partners.

## The command of the metadata benchmark

`metadata_benchmark` starts three metadata servers and three etcd members on loopback, without authentication, with 64
simulated disks, and keeps 1,024 operations in flight on 16 connections.

```bash
build/bin/metadata_benchmark --seconds 2 --phases create stat storm herd
mkdir /var/tmp/namespace
build/bin/metadata_benchmark --keep --directory /var/tmp/namespace --files 20000000 --phases populate
build/bin/metadata_benchmark --keep --directory /var/tmp/namespace --seconds 2 --phases stat stat create storm mknod herd
```

## Fairness sweeps

`fairness_sweep` runs the production clients, metadata service and storage servers in virtual time, with late timers, on random mixes of backlogged readers and
writers with weights up to 1:1,000. It compares each job with the ideal allocation in every 10 s window. Jobs that are owed fewer than 50 requests in a window
are judged together with those of similar weight. Files rotate twice in a warm-up of 9 s. A mix takes up to several minutes of one core.

```
build/bin/fairness_sweep --first-seed 50001 --count 500 --max-disks 12 --duration-s 12
build/bin/fairness_sweep --first-seed 60001 --count 10 --min-disks 1000 --max-disks 1000 --max-jobs 100 --disk-rate 5MiB --duration-s 12
```

The second command slows the disks to 5 MiB/s, so that a mix fits in about 20 GiB of memory. Both ran with a debt bound of 1.7 s.

| | 500 mixes of 2 to 990 jobs on 4 to 12 servers | 10 mixes on 1,000 servers | Goal |
| --- | --- | --- | --- |
| Mixes with a job below 0.8 of both its max-min and its weighted share | **1**, at 0.69 | **1** | 0 |
| Max-min share of the worst job: median, lowest | 0.92, **0.06** | 0.80, **0.57** | 0.8 |
| Mixes of up to 100 jobs with one below 0.8 of that | **9** of 328 | **5** | 0 |
| Larger mixes with one below 0.8 of that | 0 of 172 | | 2% |
| Mixes in which an admitted request waited over 2 s, warm-up included | **2**; at worst 2.1 s | **2**; at worst 2.4 s | 0 |
| Mixes in which a job with under 1 s of its share in flight waited over 2 s from end to end | **217** | **9** | 0 |
| Turns that the last resort decides, in the worst mix | **0.14%** | 0.01% | 0.1% |
| Throughput against the ideal, median | 1.00 | 0.98 | |

The current scheduler ran 320 mixes with `--first-seed 50001 --max-disks 8 --max-jobs 40 --disk-rate 32MiB --duration-s 12`. None had a job below 0.8 of both shares, or an admitted wait over 2 s.
In 8, a job was below 0.8 of its max-min share, at worst at 0.45. The wait from end to end was over 2 s in 87, and over 10 s in 14.

## Separate machines before release 0.2.0

Each storage server has a virtual machine with 2 cores and one **modelled** disk of 24 MiB/s (4.5 ms seek, 1 ms flush),
which is slower than the network. Three more machines run metadata and etcd, and there is one client machine for each four
servers. The workload is `main-job.toml`, scaled by the number of servers, with a quarter of the processes for its two
1 MiB jobs.

The machines share their hosts with others, and their traffic passes through tunnels; steal time was 2 to 4% on the median machine and up to 34% on the worst.
The figures are of commits `88d8ddd` and `bc41591`, before release 0.2.0.
Targets are in parentheses, and misses are bold. No request of these runs failed or returned wrong data.

### Without faults

Runs of 30 s, on clusters that had run at most two before. The first column gives the median and range of three runs, and the others one run.
The checkpoint has 2,000 processes on 64 servers. Plain TCP is a request with a 4 KiB reply beside the workload, on the median client machine.
The latency target is 15 ms plus two round trips.

| | 64 servers, library | 64 servers, `--mounts 1` | 64 servers, `--pattern segmented` | 16 servers, library |
| --- | --- | --- | --- | --- |
| Checkpoint, MiB/s | 613 (611-613) | 612 | 569 | 155 |
| Of its limit (90%) | 94% (93-94%) | 93% | **87%** | 95% |
| Slowest checkpoint write, s (3) | 1.0 (0.8-1.4) | 1.5 | **7.9** | 0.8 |
| Worst share in 10 s (0.8) | 0.98 (0.97-0.98) | 0.97 | 0.95 | 0.95 |
| p99 of all small reads, ms (20) | **25.2** (23.4-26.6) | **27.4** | **33.7** | 20.0 |
| p99 of the worst job, ms (20) | **34** (29-37) | **35** | **72** | **23** |
| Plain TCP, p50 and p99, ms | 2.6 and 8.4 | 2.5 and 8.8 | 2.6 and 9.5 | 2.6 and 8.1 |
| Metadata leader, of one core (25%) | 14% (13-16%) | 15% | 23% | 10% |

64 servers give 99% of four times what 16 give. Each segmented rank has a region of only 3 MiB, and gaps that short
[cannot move](../docs/moves.md#limits) off a busy disk.

### Under faults

In [two runs of 160 s](#separate-machines-under-faults) on 64 servers, the checkpoint got 86 to 95% of the remaining bandwidth beside a slow disk, and **82** to 92% across a server's power loss (85%).
A partition or a destroyed server left it **70 to 82%**, with writes of up to **12 s** (3) and a small-read p99 of up to **2.5 s** (0.1).
Beside a narrow job it got **36** to 98%, and other jobs' requests waited for up to **25 s**.

**Performance fell after two to three minutes at peak, even without a fault**: to **84%** of the limit, with writes of up to **6.4 s** and a small-read p99 of **158 ms**.
The cause is not known, and it does not appear with all servers on one machine.

Shares have not been measured on more than 64 machines.

## All workloads on commit 88d8ddd

Each ran once on the 32-core machine. Targets are in parentheses.

| Workload | Servers | MiB/s | Limit | Latency and shares | Slowest request (2 s) | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| `restart-segmented` | 16 | **1,114** (1,430) | 2,048 | | **2.96 s** | 6 |
| `ensemble-day` | 32 | **418** (420); **6.9** for the slowest small job (7) | 525 and 8.8 | Read p99 17.1 ms (18); share 0.95 (0.8) | 0.77 s | 1 |
| `checkpoint-alone` | 64 | **1,878** (3,690) | 4,096 | | 1.06 s | 364 |
| `narrow-stream` | 64 | **2,678** (3,300); narrow job 162 (160) | 3,904 and 192 | | 1.94 s | 237 |
| `checkpoint-many-disks` | 4 of 24 disks | 2,025 (2,000) | 5,200 | | 0.06 s | 1 |
| `checkpoint-unaligned` | 16 | 943 (870) | 1,024 | | 0.15 s | 1 |
| `crash-at-peak` | 16 | 853 (620) | 930 | | 0.99 s (3 s) | 0 |
| `flash-mix` | 4 | 1,527 (1,500); journal 36.3 (24) | 1,890 | p99: journal 1.4 ms, lookups 1.9 ms (4); share 0.99 (0.8) | 1.32 s | 0 |
| `main-job-small` | 8 | 414 (400) | 466 | Read p99 11.0 ms (15) | 0.24 s | 12 |
| `narrow-late-segmented` | 24 | 1,274 (1,140); narrow job 181 (160) | 1,344 and 192 | | 1.08 s | 1 |
| `narrow-reads` | 64 | 3,347 (3,300) | | Read p99 15.2 ms (25) | 1.40 s | 27 |
| `overlapping-checkpoints` | 12 of 2 disks | | | Read p99 10.4 ms (15); share 0.99 (0.9) | 0.80 s | 0 |
| `partitioned-processes` | 16 | 372 (330) | | Share in 2 s 0.88 (0.8) | 1.97 s | 11 |
| `random-read-flood` | 16 | 670 (620) and 2.3 (2.0) | 818 and 2.8 | | 1.05 s | 1 |
| `restart-file-per-process` | 16 | 1,669 (1,430) | 2,048 | | 0.60 s | 5 |
| `slow-disk-at-peak` | 16 | 796 (720) | 880 | Read p99 11.5 ms (15) | 1.75 s (3 s) | 22 |
| `striped-operations` | 16 | 129 (105) | | p99 112 ms (150) | 0.14 s | 1 |
| `weights` | 16 | 92 for a heavy job (80) | 108 | Share 0.98 (0.95) | 1.98 s | 76 |

- Steal does not explain the misses of `restart-segmented`, whose row predates the rule for [reads that have waited 0.7 s](../docs/library.md#read-ahead), and `ensemble-day`.
- With a steal below 3, `checkpoint-alone` reaches **3,600-3,683 MiB/s**; most of that miss is the [cost of faster repair](read-redirection.md#the-lone-checkpoint).
- In `narrow-stream`, some writes of ranks that have drifted apart [cannot move](../docs/moves.md#limits) off the narrow job's servers.
- Of six [random variations](earlier-measurements.md#random-variations) of `main-job`, four met every target.

## Medians against other file systems

Each system has two durable replicas on 8 servers with one **modelled** or unthrottled disk each. The peers are Debian 12's Ceph 16.2, through librados,
and GlusterFS 10.3, through libgfapi. Cells are medians of three alternating runs, in MiB/s unless stated.

| Workload | fairfs | Ceph | GlusterFS | Ratio to the better peer | Target |
| --- | --- | --- | --- | --- | --- |
| `main-job-small`, checkpoint | 402 | 186 | 65 | **2.2** | 2.4 |
| `main-job-small`, read p99 in ms | 9.9 | 25.5 | 52 | **0.39** | 0.33 |
| `restart-read-small` | 797 | 109 | 344 | **2.3** | 4 |
| `sequential-write` | 470 | 358 | 304 | 1.3 | |
| `sequential-read` | 966 | 712 | 848 | 1.1 | |
| `unthrottled-checkpoint` | 2,348 | 951 | 547 | 2.5 | 2 |
| `sequential-write`, unthrottled | 2,956 | 2,125 | 2,082 | **1.4** | 2 |
| `sequential-read`, unthrottled | 6,103 | 5,634 | 3,564 | **1.1** | 2 |

Ceph has the lower p99 for unthrottled `sequential-read`, and a faster `cp` on a mount.
Real hardware would favour the peers more, because the model has no drive cache and Ceph has no SSD for its log.

## Variants that miss

Each `write` file in `workloads/variants/` changes one property of `main-job-small`, and each `read` file one of `restart-read`.
They run the production code in **virtual time** on **modelled** disks, so they have no CPU cost; `--real` uses
processes instead. The targets are 85% of the limit with a p99 of 15 ms for writes, and 70% for reads. The limit counts seeks and
no flushes. The journal has the [figures of 0.1.0](performance-0.1.0.md#other-inputs), and
[later ones for reads](restart-reads.md).

Two kinds of variant miss. With 16 KiB pieces or an 8 ms flush, blocking ranks have too little in flight to amortize the flushes. On a disk that is 80% full with garbage
in every zone (`write-aged`), a checkpoint gets a third of the limit for 10 s, while the cleaner frees room.

## One server with release 0.1.0

On [release 0.1.0](performance-0.1.0.md#one-server-and-one-client), one server took 2.7-4.4 GB/s of 64 KiB writes on
3.7-3.9 cores; see also its [roofline](performance-0.1.0.md#roofline).

## Stalls of faults with release 0.2.0

The stall of a fault is the latency of the slowest operation during it. Seeds 1 to 6 of this command, each on an 8-core
virtual machine, injected 180 faults into 718,000 operations, with no violation. Each cell is the longest stall of 12 faults, in seconds:

| Target | Kill | Pause | Power loss | Empty disk or directory | Old image |
| --- | --- | --- | --- | --- | --- |
| A storage server | 0.91 | 1.65 | 0.95 | 0.91 | 1.44 |
| The metadata leader | 1.39 | 1.54 | | 1.40 | 1.43 |
| An etcd member | 0.90 | 0.83 | | 0.48 | 0.90 |
| Every daemon, restarted at once | 1.36 | | 1.38 | | |

## Power losses of five machines with release 0.2.0

Five virtual machines lost power together ten times, and each time one stayed dead, so each round needed `fairfs disk accept-loss`.
None of 173,803 operations broke a promise, and all 8,777 files read back.

## The numbered traps of replication

| N | Trap | N | Trap |
| --- | --- | --- | --- |
| 1 | Acknowledging one copy | 8 | Retrying a failed flush |
| 2 | A write is read and then lost | 9 | Damage that reads as a hole |
| 3 | A retry is applied twice | 10 | A half-written stripe unit |
| 4 | A replaced primary serves reads | 11 | Late writes and retries around a truncation |
| 5 | Split brain | 12 | A late write recreates a deleted file |
| 6 | An old or empty disk returns | 13 | An extension that other clients do not see |
| 7 | Acknowledging before the flush | 14 | Too few or too many replica pairs |

## Shared opens with release 0.2.0

`shared_load` runs 4,000 clients with a mount's caches, but no kernel. All read the same files of 1 KiB while one is replaced; the target is 1,000 files in 20 s.
With release 0.2.0 on 8 cores, 100 files took **27.8 s** and 500 took **174 s**. No read was stale, and another job's opens had a p99 of about **150 ms** (20).
The leader's thread is the limit, because each client's first open of a file is a transaction.

## MPI programs with release 0.3.0

Three runs of release 0.3.0 (commit d3f7d54) on the 32-core machine, through four mounts on eight **modelled** disks. Cells give the median and range in MiB/s,
and the median's percentage of the limit: 512 MiB/s for writes and 1,024 for reads. One run had a steal of 65, and the others at most 1.1.
16 ranks write and 12 restart, except for `pieces`, which has 32 for both. The number in a row's name is the count of aggregators (`cb_nodes`).

| Row | Write | Target | Restart | Target |
| --- | --- | --- | --- | --- |
| `mpi-io-1` | 327 (322-331), 64% | 60% | 630 (618-652), 62% | 50% |
| `mpi-io-8` | **377** (287-386), **74%** | 85% | **285** (198-323), **28%** | 70% |
| `pieces` | 255 (254-258), 50% | | **623** (602-668), **61%** | 70% |
| `rows-write-behind` | 34 (34-35), 7% | | | |

`rows-write-behind` is slow because a file with writers on several nodes gets no [write-behind](../docs/mount.md#write-behind).
The benchmark's rows for HDF5 and PnetCDF, and the one beside a stream, were not run.

With 8 aggregators, Open MPI reads each row with its own call, which alone limits the restart to 57%. A collective write leaves the disks idle while the ranks exchange the next field.

## Restarts without migration, MPI programs and scans

```bash
tools/run_variants.py workloads/variants/read-*.toml workloads/restart-read.toml \
  workloads/restart-file-per-process.toml workloads/restart-segmented.toml
tools/run_variants.py --real workloads/variants/read-*.toml
```

Without migration, commit ddbe5b4 got 73 to 88% of the **modelled** disks' limit (70%), but **45%** for `read-segmented`, and less on a busy host
([each run](earlier-measurements.md#restarts)).

### MPI programs

```bash
scripts/install-packages.sh test
tools/mpi_benchmark.py
```

Through four mounts on eight **modelled** disks, release 0.3.0 wrote at 64% of the limit with one aggregator and **74%** with eight, and restarted at 62% and **28%**.
The journal has [the runs](earlier-measurements.md#mpi-programs-with-release-030). `--flash` compares flash with tmpfs.

### Scans

```bash
tools/scan_benchmark.py --files 300000
```

In one run of commit 9727394, `find` took 263,000 files a second after a restart and 567,000 the next time, and `purge` 128,000.

## Summary of the runs on separate machines

Before release 0.2.0, `main-job.toml` ran on 64 virtual machines with one modelled hard disk of 24 MiB/s each. The journal has
[the set-up and all figures](earlier-measurements.md#separate-machines-before-release-020), and [`tools/scaling`](../tools/scaling/README.md) repeats the runs. Targets are in parentheses, and misses are bold.

| | Without faults, 30 s | Under faults, 160 s |
| --- | --- | --- |
| Checkpoint, of its limit | 94% (90%); **87%** if segmented | **70** to 95% (85%); **36** to 98% beside a narrow job |
| Slowest write (3 s) | 1.0 s; **7.9 s** if segmented | **12 s** |
| p99 of small reads | **25 ms** (20) | Up to **2.5 s** (0.1) |

64 servers gave 99% of four times what 16 gave. **After two to three minutes at peak, the checkpoint fell to 84% of its limit without a fault**, for an unknown
cause that does not appear on one machine. Shares have not been measured on more than 64 machines.

## Summary of the leader of release 0.1.0

[Release 0.1.0](earlier-measurements.md#the-metadata-leader-at-the-labs-size) served 4,000 clients on 500 servers, and on 64 servers of 24 disks, where the metadata leader
took **32-35%** of a core (target 25%). That release had no [moves](../docs/moves.md) or [leases](../docs/caching.md) and a third of today's control messages, and the runs have not been repeated.
A server's control traffic grows with its replica partners, the logarithm of the number of shards and the number of active jobs, not with clients.

## The leader with leases and moves

`build/bin/scale_model SERVERS DISKS WRITERS READERS JOBS SECONDS` runs the production logic in virtual time. The writers move through one file at the pace of 40 TB in 10
minutes for each 1,536 disks, but write one byte in each segment. With a seventh argument, each writer fills its own region, and that many servers become six times slower after a quarter of the time.
Writes and disk bandwidth are then 1/64 of their real size. One run each on a virtual machine, without sockets, etcd and RocksDB:

With `64 24 2000 100 20 12 1`, the leader takes 11% of a core, and **108%** during the 6 s in which 1,670 moves take all segments off the 24 slow disks.
That is 1% of a checkpoint of 10 minutes. Virtual time does not wait for the leader, so real moves would take longer.

## Extrapolated: 40 TB in 10 minutes on hard disks alone

That is 67 GB/s for the application and 133 GB/s on the disks. No data of this size has been written.

| Resource | Need | Basis |
| --- | --- | --- |
| Disks | 800 of 200 MiB/s, or 52% of the time of 1,536 | 80% of streaming speed, as in the [main job](../docs/performance.md) |
| Weight | With 1,536 disks, 1.1 times the sum of the other backlogged jobs' weights; more if small reads take much disk time | The 52% above |
| Network | Each of 64 servers receives 2.1 GB/s and sends 1.0, so at least 25 Gbit/s | Half of the copies are forwarded |
| CPU | 4 to 5 cores for each server, as 4 shards or more | Up to 1.4 cores for each GB/s [over loopback](../docs/performance.md#one-server-and-one-client), plus a margin for a real network |
| Memory | 0.4 GiB for each disk (caches and admitted requests), and 3 GiB for each 100 TB | [Disk format](../docs/disk-format.md#measurements) |
| Connections | Up to 32,000 for each server | 4,000 nodes, 4 shards, 2 lanes |
| Data in flight | About 3 GiB: 24 writes of 64 KiB for each of 2,000 ranks | 4 MiB for each busy disk |

A blocking rank writes 16 MiB/s in 64 KiB pieces (`checkpoint-many-disks.toml`),
so 2,000 of them need 20 minutes on any number of disks. Use larger writes, list or asynchronous I/O, or
[write-behind](../docs/library.md#write-behind).

## The cost of security, in summary

Security does not change the bandwidth of `main-job-small.toml`. Opening 4,000 connections to one server takes 0.35 s without it, 0.52 s with the cluster key and 0.67 s with MUNGE
(`transport_benchmark --authentication`; [three runs](earlier-measurements.md#the-cost-of-security) on a 32-core virtual machine).

## Repair of a large disk

With `repair_model 64 49152 30 4`, 12.5 GiB are copied in 4.4 s, which is 22.7 times one disk's bandwidth, or an hour for a disk with 10 TB. A file gives each partner 256 MiB before it takes the next, so smaller repairs are slower.

## Other workloads on commit 88d8ddd, in summary

Of [18 other workloads](earlier-measurements.md#all-workloads-on-commit-88d8ddd) on commit 88d8ddd, four missed their bandwidth: `restart-segmented`, `ensemble-day`,
`checkpoint-alone` and `narrow-stream`.

## The comparison with other file systems, in summary

This comparison was measured on release 0.1.0, and has not been repeated.

```bash
sudo tools/peers/compare.py workloads/main-job-small.toml workloads/restart-read-small.toml workloads/sequential-*.toml
sudo tools/peers/compare.py --unthrottled --duration-s 4 workloads/unthrottled-checkpoint.toml workloads/sequential-*.toml
```

Each system has two durable replicas on 8 servers with one **modelled** or unthrottled disk each. The peers are Debian 12's Ceph 16.2, through librados,
and GlusterFS 10.3, through libgfapi. On `main-job-small` fairfs had **2.2** times Ceph's bandwidth at **0.39** of its read p99. Restarts were **2.3** times as fast as the better peer's, and
sequential I/O **1.1 to 1.4** times. Ceph had a faster `cp` on a mount, and once the lower p99. Real hardware would favour the peers more, because the model has no drive cache and Ceph had no SSD for its log.
The journal has the [figures and the set-up](earlier-measurements.md#against-other-file-systems).

## Everyday work with release 0.3.0, and with the first flash pools

The 32-core machine runs the mount, 8 **modelled** disks and the metadata servers, whose state is in memory.
Each figure is the median and range of three runs. The first table is of release 0.3.0.

| Work | fairfs | Local | Target |
| --- | --- | --- | --- |
| Opening 500 uncached NetCDF-4 files of 1 MiB with xarray | 8.4 s (8.1-8.6) | 1.5 s | 12 s |
| `ncra` of them | **8.3 s** (8.1-8.4) | 1.9 s | 6 s |
| The same beside a checkpoint of 347 MiB/s | 10.5 s (10.1-10.6) | | 1.5 times as long |
| `ls -l` of 20,000 files, uncached | **3.2 s** (3.2-3.4) | | 1 s |
| `find -mtime` of them | **1.63 s** (1.58-1.81) | | 1 s |
| `du` of them | **1.67 s** (1.57-1.85) | | 1 s |

The second has `--flash --ranks 16 --scale 0.5`, at real-time priority on a busy machine. A commit of 1.3 ms [bounds the creates](everyday-speed.md#with-a-flash-pool).

| Work | fairfs | Target |
| --- | --- | --- |
| Warm `stat` from Python | 3.8 us (3.7-4.0) | 5 us |
| Second `import xarray` | 1.4 times local (1.2-1.6) | 1.7 |
| Classic NetCDF | 36 MiB/s (36-39) | 25 |
| With write-behind | **136 MiB/s** (128-139) | 150 |
| `tar x` of 2 KB files | **249/s** (236-265) | 600 |
| Empty files, a directory for each rank | **4,690/s** (4,350-4,770) | 8,000 |
| Small files in one directory | **473/s** (455-481) | 2,000 |
| With `--mounts 16 --scale 1` | 2,840/s (2,680-2,880) | 2,000 |
| "database is locked" in 200 SQLite transactions of 8 workers | **1** (0-1) | 0 |

## Policies with commit 967da5f

Each row is one run of commit 967da5f on an 8-core virtual machine with 3% steal time, so small differences mean nothing.

| A wide burst beside a narrow job                | narrow before the burst, MiB/s | narrow in the burst, MiB/s | wide, MiB/s | slowest narrow request, ms |
| ----------------------------------------------- | ------------------------------ | -------------------------- | ----------- | -------------------------- |
| `policy=arrival, load_aware_placement=false`    | 61                             | 6                          | 241         | 701                        |
| `policy=per_server, load_aware_placement=false` | 60                             | 29                         | 137         | 363                        |
| `load_aware_placement=false`                    | 61                             | 48                         | 62          | 547                        |
| `default`                                       | 61                             | 60                         | 182         | 97                         |

| Interleaved 64 KiB pieces | MiB/s | of the limit | seeks/s of each disk | p99, ms |
| ------------------------- | ----- | ------------ | -------------------- | ------- |
| `policy=in_place`         | 48    | 9%           | 193.1                | 411     |
| `default`                 | 474   | 93%          | 1.0                  | 61      |

| Operations that span all servers | stretch | mean latency, ms | p99, ms |
| -------------------------------- | ------- | ---------------- | ------- |
| `ordering_keys=false`            | 1.28    | 135              | 508     |
| `default`                        | 1.16    | 118              | 388     |

| Equal weights across a restart of all servers | wide : half before the restart, MiB/s | in the last 4 s |
| --------------------------------------------- | ------------------------------------- | --------------- |
| `policy=per_server`                           | 182 : 61                              | 155 : 62        |
| `job_counters=false`                          | 172 : 68                              | 138 : 71        |
| `default`                                     | 136 : 106                             | 112 : 98        |

## Polls of library clients

The polls of 4,000 clients that read ahead took about 15% of a core of the metadata leader.

## Blocking ranks without flash

Extrapolated from 531 MiB/s on 96 modelled 7,200 rpm disks, 2,000 blocking ranks needed 75 minutes for 40 TB.

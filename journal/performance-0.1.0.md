# Performance of release 0.1.0

These figures were measured on release 0.1.0 and the builds before it.
[The manual](../docs/performance.md) has the current ones, and describes the machine and the **modelled** disks.

## Other inputs

```bash
scripts/build.sh workload_model
tools/run_variants.py
```

Each `write` file in `workloads/variants/` changes one property of `main-job-small`, and each `read` file one of `restart-read`.
Each row is one run of the production code in **virtual time** on **modelled** disks, so it has no CPU cost; `--real` uses
processes instead. The targets are 85% with a p99 of 15 ms for writes, and 70% for reads. The limit counts seeks and no flushes.

| Variant | MiB/s | Of the limit | Small read p99 | Slowest request |
| --- | --- | --- | --- | --- |
| `write-16k` | 322 | 69.1% | 9.0 ms | 0.10 s |
| `write-16k-deep` | 417 | 89.5% | 9.9 ms | 0.22 s |
| `write-24-disks` | 2,514 | 90.0% | 10.3 ms | 0.23 s |
| `write-300k` | 431 | 92.6% | 11.3 ms | 0.48 s |
| `write-4m` | 432 | 92.8% | 10.4 ms | 0.99 s |
| `write-aged` | 271 | 58.1% | 15.1 ms | 0.84 s |
| `write-aged-idle` | 407 | 87.4% | 10.7 ms | 0.24 s |
| `write-drifting` | 412 | 88.6% | 10.2 ms | 0.18 s |
| `write-file-per-process` | 411 | 88.3% | 9.3 ms | 0.13 s |
| `write-flash` | 7,089 | 88.8% | 2.6 ms | 0.04 s |
| `write-segmented` | 412 | 88.5% | 9.9 ms | 0.29 s |
| `write-slow-flush` | 329 | 70.7% | 15.2 ms | 0.19 s |
| `write-slow-flush-deep` | 413 | 88.6% | 22.6 ms | 0.45 s |
| `read-drift-10ms` | 826 | 80.6% | | 0.31 s |
| `read-drift-20ms` | 686 | 67.0% | | 1.01 s |
| `read-file-per-process` | 489 | 47.7% | | 0.76 s |
| `read-segmented` | 373 | 36.5% | | 1.02 s |
| `read-segmented-both` | 424 | 41.4% | | 1.08 s |
| `read-segmented-few` | 631 | 61.7% | | 0.43 s |

- With 16 KiB pieces or an 8 ms flush, blocking ranks have too little in flight: if every commit held all of it, flushes would
  still take 12% and 21% of the time. The `deep` rows have four writes in flight for each rank. A read cannot preempt a flush.
- `write-aged` is 80% full with garbage in every zone. It starts at about a quarter of the limit, and speeds up as the cleaner
  compacts the old data. One run on real processes, on a busy machine, averaged only 38%, with a p99 of 36 ms.
  In `write-aged-idle` the cleaner has had 45 s for that. Random overwrites on a full disk stay
  [slow](../docs/disk-format.md#measurements).
- Many readers in separate regions or files divide each disk's 64 MiB cache into windows too short to stream
  ([details](replica-runs.md)).

## One server and one client

```bash
scripts/build.sh fairfs client_benchmark
tools/data_path_benchmark.py cpu one-client
```

An idle 32-core AMD EPYC virtual machine runs servers and clients over loopback. Disks are unthrottled files in
`/dev/shm`; checksums and replication are on. For `cpu` there are two servers with 4 disks and 4 threads each.
Ranges cover three runs of a few seconds.

| Measurement | Result | Target |
| --- | --- | --- |
| 64 KiB writes into one server, 1,024 in flight | 2.7-4.4 GB/s on 3.7-3.9 cores | 4 GB/s on 4 cores: met in one run |
| Random 4 KiB reads from one server | 248,000-324,000/s on 4.1-4.4 cores | 300,000: met in one run |
| Idle 4 KiB read, median | 35-77 us | 150 us |
| Idle replicated 4 KiB write, median | 59-72 us | 300 us |
| Idle replicated 64 KiB write, median | 139-388 us | 300 us: met in one run |
| One process with 4 library threads, 1 MiB reads (one run) | 10.7 GB/s | 3 GB/s |
| The same, writes | 6.3 GB/s | 3 GB/s |
| The same with 1 library thread | reads 3.3 GB/s, writes 1.8 GB/s | |

With 1,024 writes in flight, one server thread saturates first and most requests queue there, so the p99 is 110-150 ms
([profile](data-path-cpu.md)).

A server thread with a flash or memory disk busy-polls for 1 ms after each operation, unless another thread needs its core.
Each server thread also faults in 48 MiB of buffers at start.

## Roofline

One core of that machine copies 64 KiB of uncached memory in 4.5 us, and stores it to a memory-backed disk in 2.7 us.

| Resource | Main job | One unthrottled server on 4 cores |
| --- | --- | --- |
| Disks | **3,500 MiB/s** for the checkpoint, after the reads' seeks and the other jobs' shares. Flushes take 7% of disk time, other seeks 3% and idling 2%. | No limit |
| Network | About 0.1 GB/s into each server | 4 GB/s in and 2 GB/s out need a 40 Gbit/s link |
| Memory bandwidth | 8 copies of each byte: 27 GB/s, about 2 cores | 3.5 copies take 14 us for each write: 19 GB/s |
| CPU | 20 of 32 cores, clients included | **4.5 GB/s**, at 58 us for each write in the best run. Loopback TCP takes over 40% of that. |

## Commands

```bash
tools/command_benchmark.py
tools/command_benchmark.py --unthrottled
```

One run each on 8 servers on the same kind of machine. Each cell gives **modelled** disks, whose limits are 512 MiB/s for writes
and 1,024 for reads, and then unthrottled memory. The hypervisor delayed the virtual CPUs during the modelled run.

| Command | One file of 2 GiB, MiB/s | 1,000 of 1 MiB, MiB/s | 20,000 of 4 KiB, files/s |
| --- | --- | --- | --- |
| `put` | 472; 2,022 | 430; 1,485 | 3,399; 10,798 |
| `get` | 828; 1,390 | 570; 2,717 | 2,557; 20,376 |
| Four `get` of the same files, in total, partly from cache | 3,313; 4,397 | 1,179; 4,671 | 6,445; 34,903 |
| `put` from a pipe | 415; 727 | | |
| `get` into a pipe to `cmp` | 570; 576 | | |
| `fsck`, counting both copies | 592; 16,125 | 599; 12,597 | 24,463; 191,458 |
| Repair after one server is found down | 6.8 s; 0.6 s | 1.4 s; 0.6 s | 1.1 s; 0.6 s |
| `rm -r` | 0.04 s; 0.05 s | 0.14 s; 0.12 s | 2,883; 14,492 |

The space is free within 0.3 s after `rm`. One large file is repaired from one disk, at about 75 MiB/s
([details](commands.md)).

## Against the baseline

The tag `baseline` and commit 346dedc alternated three times on the same kind of machine, with **modelled** disks and the command
under [Workloads](../docs/performance.md#workloads). Cells list the rounds in order. No request failed.

| Workload | `baseline` | 346dedc | Target |
| --- | --- | --- | --- |
| `main-job`, checkpoint MiB/s | 2,911, 2,831, 2,895 | 2,006, 2,969, 2,948 | 2,975 |
| `main-job`, analysis p99 in ms | 20.3, 26.7, 18.9 | 60.7, 15.0, 13.6 | 15 |
| `checkpoint-alone`, MiB/s | 3,684, 3,224, 3,578 | 2,698, 3,678, 3,698 | 3,690 |
| `restart-read`, MiB/s | 1,398, 1,427, 1,486 | 1,655, 1,540, 1,261 | 1,430 |
| Seconds that the virtual CPUs waited for the host in that round | 501, 151, 12 | 742, 97, 92 | |

The waits include other benchmarks of the same round. They probably explain the slow first round; the slow third
`restart-read` may come from a [placement fault on new disks](placement.md#new-disks) in that commit.

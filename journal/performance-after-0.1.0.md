# Performance of builds after release 0.1.0

These figures are from commits 9727394 and 30a59c8. [The manual](../docs/performance.md) has the current ones, and describes
the machine, the commands and the **modelled** disks. Targets are in parentheses, and misses are bold.

## Workloads

Steal is the time, in core-seconds, that the virtual CPUs waited for the host. It covers one run of `main-job`, and otherwise
a batch of three consecutive workloads.

Median and range of three runs, `main-job` on commit 30a59c8 and the others on 9727394:

| Workload | Servers | MiB/s | Limit | Latency and shares | Slowest request (2 s) | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| `main-job` | 64 | **2,798**, 2,711-2,906 (2,975) | 3,500 | Read p99 in ms: analysis **15.4**, 14.8-16.6 (15); explorer 13.6, 13.2-13.7 (15); stations 14.0, 13.6-14.5 (20). Share 0.89, 0.85-0.92 (0.8) | **2.1 s**, 1.3-2.1 | 1-3 |
| `narrow-stream` | 64 | **3,046**, 2,739-3,157 (3,300); narrow job 177, 174-177 (160) | 3,904 and 192 | | 1.4 s, 1.2-**2.3** | 10-51 |
| `narrow-late-segmented` | 24 | 1,276, 1,275-1,278 (1,140); narrow job 181 in all (160) | 1,344 and 192 | | 0.9 s, 0.9-1.1 | 10-51 |
| `slow-disk-at-peak` | 16 | 783, 777-784 (720) | 880 | Read p99 10.9 ms, 10.3-10.9 (15) | 1.5 s, 1.4-2.1 (3 s) | 10-51 |

One run each, on commit 30a59c8:

| Workload | Servers | MiB/s | Limit | Latency and shares | Slowest request (2 s) | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| `restart-segmented` | 16 | **106** (1,430) | 2,048 | | **3.9 s** | 88 |
| `ensemble-day` | 32 | **344** (420); 8.9 for a small job (7) | 525 and 8.8 | Read p99 **20.8 ms** (18); share **0.46** (0.8) | 0.8 s | 216 |
| `flash-mix` | 4 | **1,362** (1,500); journal 25.3 (24) | 1,890 | p99: journal **6.6 ms**, lookups **18.9 ms** (4); share 0.98 (0.8) | 1.2 s | 216 |
| `checkpoint-alone` | 64 | **3,127** (3,690) | 4,096 | | 1.9 s | 73 |
| `checkpoint-many-disks` | 4 of 24 disks | **1,702** (2,000) | 5,200 | | 0.09 s | 71 |
| `narrow-reads` | 64 | **2,695** (3,300) | | Read p99 21.6 ms (25) | 1.1 s | 188 |
| `weights` | 16 | 92 for a heavy job (80) | 108 | Share 0.97 (0.95) | 1.5 s | 1 |
| `striped-operations` | 16 | 129 (105) | | p99 112 ms (150) | 0.1 s | 1 |
| `restart-read` | 16 | 1,757 (1,430) | 2,048 | | 0.2 s | 1 |
| `restart-file-per-process` | 16 | 1,672 (1,430) | 2,048 | | 0.5 s | 88 |
| `main-job-small` | 8 | 420 (400) | 466 | Read p99 10.5 ms (15) | 0.3 s | 88 |
| `overlapping-checkpoints` | 12 of 2 disks | | | Read p99 11.0 ms (15); share 0.98 (0.9) | 1.3 s | 216 |
| `checkpoint-unaligned` | 16 | 927 (870) | 1,024 | | 0.2 s | 73 |
| `crash-at-peak` | 16 | 823 (620) | 930 | | 1.0 s (3 s) | 73 |
| `partitioned-processes` | 16 | 368 (330) | | Share in 2 s 0.89 (0.8) | 1.6 s | 71 |
| `random-read-flood` | 16 | 687 (620) and 2.4 (2.0) | 818 and 2.8 | | 1.0 s | 71 |

- All six misses in the second table ran with high steal, and these runs cannot separate its effect from the code's. See
  [scaling](../docs/scaling.md) for separate machines.
- The row of `restart-segmented` predates the client's read-ahead; see [restarts](../journal/earlier-measurements.md#restarts-without-migration-mpi-programs-and-scans).
- In `narrow-stream`, some writes of ranks that have drifted apart [cannot move](../docs/moves.md#limits) off the narrow job's servers.
- Of seven random variations of `main-job`, run once each on 30a59c8, five met every expectation. One reached **350 MiB/s** (463),
  with a steal of 188. Another had a read p99 of **4.0 s** (5 ms) and a slowest request of **4.6 s**, with a steal of 33.

## Against release 0.1.0

On 30a59c8, `main-job` was 7% slower than on release 0.1.0; [write-order.md](write-order.md) has the cause and the fix.
The two commits alternated; cells list the rounds
in order.

| `main-job` | 0.1.0 (c1e1159) | 30a59c8 | Target |
| --- | --- | --- | --- |
| Checkpoint, MiB/s | 3,000, 3,004, 2,988 | **2,906**, **2,798**, **2,711** | 2,975 |
| Analysis p99, ms | 12.8, 12.9, **15.0** | **16.6**, **15.4**, 14.8 | 15 |
| Share | 0.96, 0.96, 0.97 | 0.92, 0.85, 0.89 | 0.8 |
| Slowest request, s | 1.45, 1.84, 1.90 | 1.32, **2.08**, **2.15** | 2 |
| Steal | 16, 2, 1 | 3, 1, 1 | |

## MPI programs

One run on commit 9727394, with a steal of 1, through four mounts on eight **modelled** disks. Percentages are of the limits,
512 MiB/s for writes and 1,024 for reads. 16 ranks write and 12 restart, except for `pieces`, which has 32 for both. The number
in a row's name is the count of aggregators (`cb_nodes`).

| Row | Write, MiB/s | Restart, MiB/s |
| --- | --- | --- |
| `mpi-io-1` | 323, 63% | 579, 57% |
| `pnetcdf-1` | 312, 61% | 594, 58% |
| `hdf5-1` | 323, 63% | 494, 48% |
| `mpi-io-8` | 381, 74% | 189, 18% |
| `pnetcdf-8` | 368, 72% | 165, 16% |
| `hdf5-8` | 365, 71% | 174, 17% |
| `mpi-io-8-beside-stream` | 347, 68% | |
| `pieces` | 257, 50% | 600, 59% |
| `rows-write-behind` | 440, 86% | |

That commit does not predict the reads of 8 aggregators, as later commits do. The prediction was measured only on an 8-core virtual machine, where
the polling ranks compete with the servers for CPU time. Cells are the range of three runs. The two columns did not alternate,
and the later code had a steal of up to 20 in a run, against up to 5.

| Restart, MiB/s | Commit 194a538 | With prediction | Target |
| --- | --- | --- | --- |
| `mpi-io-1` | 432-504 | **422-460**, 41-45% | 50% |
| `mpi-io-8` | 230-249 | **244-307**, 24-30% | 70% |
| `pnetcdf-8` | 169-192 | **393-415**, 38-41% | 70% |
| `hdf5-8` | 181-186 | **386-404**, 38-39% | 70% |
| `pieces` | 544-605 | **379-609**, 37-59% | 70% |

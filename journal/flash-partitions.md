# Partitions of flash drives

## Problem

`lab-burst` needs 127,000 replicated writes of 64 KiB a second. A flash drive had one log, whose thread handed sockets and copies to other threads. On an AMD EPYC machine [those hand-overs](flash-data-path.md#one-log-with-io-threads-or-several-logs)
cost more than they gained: 3,100 MiB/s took 16.5 cores in the servers.

Unless a table says otherwise, figures are runs of 4 s of the checkpoint alone, with files of 1,500 MiB on 8 drives of 3 GiB, and give the median rate of 50 ms intervals. The *EPYC* machine (Milan) is an otherwise idle virtual machine of 32 cores.
The *Intel* one (Emerald Rapids) was compiling at a load average of about 80, so runs there had real-time priority and only rank the options.

## Budget

Two partitions on each drive give 16 threads, so a write may take 126 us on its two servers together. From `perf`, in us for each write:

| Step | EPYC, 5,490 MiB/s | Intel, 6,530 MiB/s |
| --- | --- | --- |
| Two receives of the payload, and one of an acknowledgement | 35 | 26 |
| One send of the payload and two replies, with the receivers' half of loopback | 46 | 25 |
| Two checksums | 8 | 4 |
| Two copies into the memory that stands for the drive | 10 | 10 |
| fairfs's logic | 46 | 33 |
| Sum | 145 | 98 |
| Polling and the clock | 41 | 43 |

On EPYC, TCP, the checksums and the drive's copy alone take 99 of the 126 us. The logic would have to fall to 27 us, with every thread always busy. But the threads poll for a fifth of the time, because 125 blocking ranks
queue unevenly on 8 pairs. No function of the logic takes more than 3% of it.

## Options

| Design | EPYC, MiB/s in three rounds | Servers' CPU s for each GiB | p99, ms |
| --- | --- | --- | --- |
| One log with I/O and copy threads, and the earlier clients (one run) | 3,495 | 4.95 | 5.5 |
| One log and no other thread | 4,061, 4,083, 4,006 | 2.0 to 2.1 | 5.5 to 6.3 |
| **Two partitions** | 5,021, 5,686, 5,936 | 2.8 to 3.2 | 4.2 to 6.4 |
| Three | 4,050, 4,571, 4,628 | 4.6 to 4.9 | 8.1 to 9.2 |
| Two, with one flush in flight for each | 5,315, 5,248, 5,878 | 2.8 to 3.1 | 4.1 to 5.5 |

Three partitions and the clients need 32 cores, so threads share cores, and one that is descheduled holds up its pair. A real server has only two drives on its cores, and `partition_count` can give it more.
One flush in flight saves a quarter of the flushes and no time, so commits are unchanged.

Several threads under one lock for one log were not built: the logic takes 23 of a drive's 31 us for each copy while its state stays in one core's cache.

On the Intel machine the old design was no slower: one run gave a mean of 7,715 MiB/s with 19.1 cores in the servers, and partitions gave means of 6,300 to 7,200 with 15. Their medians were 7,400 to 7,900, and the machine stopped all threads for 50 ms at times.

## What each change gained

| Change | Effect |
| --- | --- |
| No assertions in Abseil's containers, and one decoding of each write in place of two | The logic fell from 42 to 33 us on Intel. A B-tree's assertions repeat each comparison three more times. They were not measured apart |
| The copy to the drive follows the turn's sends | 7,503 to 7,858 MiB/s on Intel, in one run each; nothing measurable on EPYC |
| 32-byte streaming stores for a disk in memory | 6.1 to 4.2 us for each copy on Intel, in a microbenchmark; nothing on EPYC |
| One `recvmsg` for a frame that repeats its predecessors' sizes; queues in place of three B-trees; timers without tasks in their tree | Together with later I/O threads in the clients: 5,348, 4,927, 5,587 to 5,021, 5,686, 5,936. That is within the noise |
| Flash shards poll for 5 ms, not 1 | A lone writer's median fell from about 340 to 226 us, on two instances of the machine. It keeps all 16 threads polling |
| Huge pages for the heap, or for the disks' memory; a lead time of 40 us; `pause` while polling | No difference beyond the noise, so none was kept |

## The disk model

The partitions of a drive share one timeline, so transfers and flushes exclude each other as before. A write that follows the other partition's is not contiguous. The model charged its access time of 20 us to the whole drive;
it now lets that time pass while earlier operations run, as it already did for reads on flash. The write itself still waits for it.

With the exclusive access time, EPYC gave 5,503, 5,772 and 5,650 MiB/s, which is no loss. On Intel, where the drives are over 80% busy, it gave 6,557 and 6,845 beside 7,640 and 7,465.

## A partition is a disk

| Option | Result |
| --- | --- |
| The cluster file alone says how a drive is divided | Rejected. A changed count would format a second store over the data of the first |
| Derive the count from the first superblock | Rejected. One damaged store would hide the others |
| A label, written only to a blank drive | Chosen. Disks of earlier releases stay whole |

The slot of a partition is its drive's index plus 256 times its own, so placement, repair and replacement needed no new concept. Two copies are always on different servers. Only the administrator's commands group partitions into drives.

A drive is erased by zeroing its two ends, which leaves the later stores in the middle. So the label is written only after the ends of each partition have been zeroed.
The first partition starts within the first MiB, so a drive that has only lost its label is not blank.

Wrong guess: that a replacement has the same partitions. One with fewer left the others down for ever, so a first partition of another capacity now succeeds them.

## A failure at full load

On the Intel machine, one of four servers lost power under 8,400 MiB/s. The slowest write took 0.81 s. The rate then was 6,800 MiB/s: 108% of three quarters of the earlier rate, and 76% of the six drives' bandwidth.

## Result

Commit 81e5e6ed ran the unchanged `lab-burst.toml` with `--relay` on the EPYC machine. The checkpoint's figures omit the first 2 s. The readers' cover the whole run, and only two of the four jobs were recorded.

| Run | MiB/s (7,950) | p99, ms (5) | Readers' p99 (30) | Slowest, ms | Cores: servers, clients | CPU s for each GiB; the relay's | Wait for the host, core-seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5,071 | 6.0 | 22, 23 | 67 | 16.1, 7.7 | 5.1; 2.2 | 49 |
| 2 | 4,623 | 7.6 | 36, 28 | 54 | 17.4, 7.6 | 5.9; 2.1 | 5 |
| 3 | 5,015 | 5.8 | 30, 33 | 26 | 16.9, 7.9 | 5.4; 2.1 | 6 |

The readers had 17 to 18 ms [before](lab-workloads.md#writes). The hard disks were busier and the servers used up to two more cores than in the short runs, most in the slowest run. Migration during the burst is the cause, as [a later profile](burst-profile.md#the-readers-p99) shows.
Placement is not the cause of the polling: without `load_aware_placement`, a short run gave 5,252 beside 5,322 MiB/s. A lone writer's median was 243 us (150).

`main-job.toml`, cut to 15 s, gave 2,982 and 3,046 MiB/s, and 3,045 with the program from before these changes.

One more round is left out, because the cores waited up to 500 s for the host in a run. There, `lab-burst` gave 2,976 MiB/s, and `main-job` 2,227 and 2,653 beside 2,268 and 2,328 before.

## Open

- A read verifies and checksums its bytes on its partition's thread. Reads from flash were not measured.
- Without io_uring, a flush still waits for a turn of the loop after its writes. No real flash drive was available for either path.
- Forwarding with `vmsplice` would save one of the kernel's copies, 12 us on EPYC, but [pins the buffer](io-threads.md#what-failed-or-was-left).

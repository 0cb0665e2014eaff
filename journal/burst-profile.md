# What limits `lab-burst`

## Problem

`lab-burst` wrote 5,266 to 5,399 MiB/s against a target of 7,950, and its readers' p99 had risen from 17 to 27-34 ms. No profile of the unchanged workload said which limit it had met.
**The rate is still missed.** One change gains about 2%, and no other option gained clearly.

## Method

Commit dcd51d5f ran on a 32-core AMD EPYC virtual machine (Linux 6.18) that ran nothing else, on a shared host. *Steal* is the core-seconds of `/proc/stat` during a run. Each group of runs had another instance.
The profile is `perf record -a -g` by the timer, since the machine has no performance counters. It covers seconds 12 to 16, and is divided by the writes of that time.

Equal runs differ by 5% or more. So a temporary build read its options from a mapped file, and one run of the checkpoint alone changed them every 0.36 s, in random order.
Such a figure is the median of 4 to 12 intervals, from the drives' byte counters, and compares only with those of the same run.

| Unchanged workload, without its first 2 s | MiB/s (7,950) | p99, ms (5) | Worst readers' p99 (30) | CPU s for each GiB; the relay's | The relay's MiB/s | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| With the profile | 4,913 | 6.0 | 21.7 over all four jobs | 5.42; 2.18 | 9,882 | 15 |
| A busy host | 1,613 | 27.3 | 34.1 | 10.36; 2.52 | 4,936 | 205 |
| Another instance | 4,988 | 5.9 | 27.4 | 5.38; 2.16 | 9,323 | 12 |
| The same instance | 4,914 | 6.1 | 24.1 | 5.28; 2.09 | 10,086 | 26 |

The checkpoint alone, for 6 s and with a steal of at most 1, gave 5,282 and 5,477 MiB/s with a p99 of 4.3 and 4.4 ms.

## Profile

The target is 127,000 writes a second. That leaves each write 126 us of the 16 flash threads, and 252 us of all 32 cores.

| us for each write | Flash threads, both copies | Clients' I/O threads |
| --- | --- | --- |
| TCP without its copies: sends, receives and the receiving half of loopback | 58.7 | 24.5 |
| The kernel's copies into and out of sockets | 32.1 | 16.9 |
| Copies into the memory that stands for the drive | 11.0 | |
| Checksums | 8.6 | 5.8 |
| Generating the data | | 3.3 |
| **Sum without fairfs's logic** | **110.4** | **50.5** |
| Logic, and the client's lock | 54.1 | 21.0 |
| Page faults, interrupts and other system calls | 1.8 | 0.7 |
| Polling, `epoll_wait` and the clock | 35.3 | 29.7 |
| Sum | 202 | 102 |

etcd takes 12 us more. The metadata servers, migration and the benchmark's verification take 10, the hard disks' shards 4, and the clients' own loops 2. Idle cores account for 73.
The logic is flat: the largest functions are `EpollEventLoop::Run` and `ExtentMap::Write`, with 1.6 us each, and jemalloc with `new` takes 2.8.

## The limit is the cores' speed in TCP and copies

- By their own clocks, all 16 flash threads are 80 to 88% busy, and the clients' eight 66 to 76%. No thread stands out. Twice the ranks raise the first figure to 85-91%, and the rate by -5% to +2%, or by 8% with a fifth client.
- TCP, copies and checksums take 110 of the 126 us. **With no logic at all**, threads that are 84% busy would reach 7,600 MiB/s. With the logic and no idle time, they would reach 6,000.
- All work without polling is 267 us, so 32 cores that were always busy would reach 7,500 MiB/s. They also slow each other: a loop of additions runs a fifth slower on 32 threads than on 16.
- The relay takes 128 to 133 us, so the target of 1.4 times that is about 183. The two sums without logic are already 161.
- The drives are 62% busy, and are not the limit.

A plain program shows the same costs. With 12 pairs of threads, one hop of 64 KiB with its reply takes 57 to 69 us of system calls, and 37 to 48 in batches of four. A copy into a socket takes two to three times as long as one into the drive's memory,
probably because the receiver's core still caches the recycled pages.

Added work shows what a saving would gain, in two runs or one:

| Added to each write | Rate |
| --- | --- |
| A spin of 10 us on each server | -7% and -8% |
| A second copy into each drive's memory | -10% and -11% |
| A spin of 10 us under the client's lock | -9% |

So halving the servers' logic would gain about 10%.

## Latency

A write takes 1.55 ms on average. It waits 0.1 ms in the primary's fair queue, and 0.3 to 0.4 ms for its log write and flush, whose modelled minimum is 0.06. The other 1.1 ms are CPU time, and queues in the sockets of three loops.
A server's turn takes 97 us, and a client's 73.

A new file's first writes wait for the commit that allocates its segment. While the ranks are still close together, the first 125 MiB of each file cost every rank 11 to 13 ms more, or 3% of the time. In the unchanged workload, the first two writes of each rank add under 1%.
Allocating at the open was not built: the stripe unit follows the first write's size, and a real checkpoint pays this once.

A lone write took a median of 246 us (150). The drive's model needs 61, two hops 44 to 78, two replies 14, and the data with three checksums 15. That is 134 to 168 us before any logic.

## Options

| Option | MiB/s | Without it |
| --- | --- | --- |
| **A second round of tasks and sends at the end of a turn** (kept), in five runs | 5,804; 5,286; 5,535; 5,316; 5,036 | 5,683; 5,291; 5,458; 5,263; 4,814 |
| Two more rounds, with the timers; four | 5,867; 5,619 | 5,683 |
| Poll the sockets again before the sends, once; three times | 5,632; 5,574 | 5,683 |
| Send after each socket's events, on the servers; on the clients | 5,579; 5,690 | 5,683 |
| At most 130 KiB from one socket in a turn | 5,682 | 5,683 |
| `vmsplice` and `splice` on the servers; on the clients; on both | 5,104; 5,207; 4,861 | 5,683 |
| 30 `pause` instructions between polls | 5,546 | 5,683 |
| Flash threads poll for 20 us | 5,295 | 5,683 |
| Three I/O threads for each client | 5,391 | 5,683 |
| Exactly two | 5,472 | 5,458 |
| Each flash thread pinned to a core | 5,332 | 5,263 |
| `memcpy` into the drive's memory | 5,150 | 5,291 |
| Polling never pauses; the same through mounts | 4,927; 2,863 | 4,814; 2,717 |
| In runs of their own: Reno; stripe units of 1 MiB; the program's code in huge pages | 5,575; 5,479; 5,269 | 5,663 |
| In runs of their own: three partitions; the same with pinned threads | 4,558; 4,591 | 5,263 |

The kept change gains 0 to 4.6%, and 1.8% on average. The quartiles overlap in all five runs, so the gain is within the noise of each. A disk in memory completes a flush in a task at the end of a turn, so the reply waited for all receives of the next turn.
A real drive's completion is an event, and gains nothing.

**Wrong guess: that sending without a copy helps.** With 12 or 16 pairs of the plain program it raised the rate by 13 to 36%. There, the next write to each buffer became much slower, and fairfs's receives probably pay the same.
The patch is `experiments/splice-sends.patch`. It is also [unsafe](io-threads.md#what-failed-or-was-left).

**Three partitions** lose even with a core for each thread, and their threads are only 57% busy. The median write is faster, at 1.13 ms, but the p99 is 7.2 ms. With no spare core, any delayed thread may hold up all ranks; that was not confirmed.
Link-time optimization was not tried, because each test program's link would repeat it.

**Mounts** got 2,717 MiB/s, or 56% of the library's rate on that instance (70%), with a steal of 16 in about 6 s. Three runs of 4 s with a steal of 26, 40 and 85 got 1,895, 1,089 and 493, and left the flash threads about a third busy.
Mounted ranks sleep for each write, so they probably suffer most from a slow host. No run through mounts had a quiet one.

## The readers' p99

| Reads | p99 in two runs, ms |
| --- | --- |
| In virtual time, beside one rank, with no migration (one run, four jobs) | 19.4 to 20.8 |
| In the seconds without writes to hard disks | 21.5, 21.5 |
| In the seconds with migration | 28.4, 26.7 |
| Without migration, at a steal of 205 (one run) | 33.0 |

The ranks have no barrier, and the fastest gains a whole file on the slowest within 7 s. Up to three files are then stored, with 11.7 GiB in two copies. That is about the 40% of flash at which [migration starts](../docs/pools.md#migration), and no other rule applies to files this young.
The drives' usage was not sampled.
Migration began after 7, 7 and 15 s, and wrote up to 730 MiB/s of data that was about to be deleted. A read then waits for a seek or a flush that cannot be preempted.
The run at 1,613 MiB/s drifted as far without migrating, and the hard disks were 1% busy in [the runs with 17 ms](lab-workloads.md#writes).

The threshold stays. At this rate a real checkpoint fills the rest of these drives in 2 s, and a server cannot know that a file will be deleted. Why ca56c93 had 17 ms, which is below today's figure in virtual time, was not traced.

## Without io_uring

`kernel.io_uring_disabled=2` gives the blocking threads. Two servers with two disk files each, on ext4 on a loop device over tmpfs, served 64 blocking processes for 2 s. Three alternating runs:

| | io_uring, MiB/s | Threads, MiB/s | Servers' cores: io_uring; threads |
| --- | --- | --- | --- |
| Writes of 64 KiB | 778, 865, 850 | 797, 802, 859 | 2.5 to 2.8; 3.0 to 3.3 |
| Random reads of 4 KiB | 388, 357, 362 | 360, 338, 326 | 2.0 to 2.2; 3.0 to 3.8 |
| Writes, on the busy host | 607, 640, 605 | 479, 496, 627 | |
| Reads, on the busy host | 249, 258, 259 | 172, 193, 115 | |

On the machine's virtual disk, with one file for each server and in single runs, 32 processes wrote 519 MiB/s beside io_uring's 543, and read 167 beside 220. A lone write took 0.57 ms beside 0.65, and a lone read 0.20 beside 0.18.
So the threads cost CPU time for small reads, but there is no gross gap, and nothing was changed. Both devices are much slower than an NVMe drive, which remains unmeasured.

# The gap between the model and real processes

## Problem

In virtual time the main job reaches 3,013 MiB/s with a read p99 of 10 to 13 ms. The same code as 64 processes on an
otherwise idle 32-core virtual machine gave 2,792 MiB/s and 27 ms. The machine was 40% idle, yet in `checkpoint-alone` the
storage threads spent 232 s waiting in run queues for 291 s on a CPU, and the hypervisor took another 4 to 6%.

## What was tried

Single runs of `main-job.toml`. The p99 is that of all small reads in 2 s windows, after the first 4 s.

| Change | Checkpoint in those windows, MiB/s | Read p99 | Kept |
| --- | --- | --- | --- |
| None | 2,801-2,908 | 20-28 ms | |
| A time slice of 100 us for every thread | 2,831-2,889 | 17-19 ms | Yes, for event loops |
| `SCHED_RR` for every process | 2,881-2,931 | 13 ms | No |
| The short slice, and a lead time of half an operation | 2,852-2,992 | 15-22 ms | Yes |

`SCHED_RR` shows that the run queues cause most of the tail. We did not adopt it: it needs privileges, used 40% more CPU
time, and lets a busy server starve the rest of its host. A server with cores of its own does not have this problem.

## The lead time

On block devices `main-job-small` was much slower than on the model inside the server. The engine submits the next
operation one lead time before the current one should end, and that lead covered only late timers. The path through
io_uring, the loop driver and FUSE adds latency of its own. When that exceeds the lead the device idles, the idle time is
learned as service time, and the next submission is later still. A lead of half the current operation, up to 1 ms, raised
one 8 s run from 352 to 389 MiB/s, with the read p99 unchanged at 11 ms. It did nothing for `checkpoint-alone`
(3,529 and 3,533 MiB/s).

## Sessions

Each daemon had a session of its own, and Linux's autogroup feature gives each session the same CPU weight. So the benchmark's
50 client threads together had the weight of one server. The benchmark's daemons now stay in its session. One run with that and a
heap of huge pages went from 2,599 MiB/s and a p99 of 30 ms to 2,932 and 12 ms. The gains were not separated, and the
hypervisor took 2.7 cores in the first run and 0.1 in the second, so part of the difference is not ours.

## Coalescing wake-ups

A request for a busy disk only joins a queue. So while writes keep all of a shard's disks busy, sockets do not wake it for up to
1 ms. The options were switched every 3 s within one run of `main-job.toml`. Bandwidth varies by 80 MiB/s between such windows, so
it cannot rank them.

| Option | Context switches/s of servers | Their cores | Their threads in run queues | Disks busy | Read median, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| No delay | 115,000-119,000 | 15.7-16.0 | 9.3-10.3 | 96.0-96.7% | 7.0, 12.3-14.7 |
| 1 ms (kept) | 86,000-88,000 | 15.0-15.9 | 5.1-7.6 | 96.7-97.6% | 6.9-7.3, 12.5-12.9 |
| 2 ms | 80,000 | 15.0 | 5.4 | 97.2% | 7.0, 12.6 |
| 1 ms, and a fixed lead time of 2 ms | 78,000-83,000 | 14.2-15.4 | 4.2-5.9 | 98.7-99.0% | 7.6-7.7, 12.6-13.0 |
| 1 ms, and two servers pinned to each core | 87,000 | 12.9 | 8.5 | | 7.0, 13.0 |

Wrong guess: that busier disks mean more bandwidth. A lead of 6 ms kept them 99.7% busy at a p99 of 17 ms, and the
time went into more flushes. Pinning saves CPU time but lengthens the run queues, so it was dropped.

## Busy polling

On memory-backed disks the wake-ups are most of an idle request's latency. Medians in us, one run each:

| Option | 4 KiB read | 4 KiB write | 64 KiB write |
| --- | --- | --- | --- |
| None | 139 | 248 | 419 |
| Every loop polls for 150 us | 110 | 63 | 532 |
| Shards with a fast disk poll for 1 ms after an operation, and clients for 400 us after a call to a fast server (kept) | 39 | 63 | 336 |

150 us is too short when requests rotate over 8 shards. The cost is CPU time: the servers of this test use 4.0 cores in place
of 0.7. Polling pauses when a `sched_yield` shows that another thread needs the core. Rotating disks never poll.

## Estimates and placement

With the disks 97% busy, the checkpoint still got only 2,880-2,900 MiB/s. Logged placement weights showed why the first seconds are slow:
learned bandwidths ranged from 58 to 130 MiB/s, and some disks got weights of 35-38 where 32 is even.

- Averaging over 256 operations in place of 32 gave 2,937-2,956 MiB/s and 71-77 flushes a second, against 2,894-2,983 and
  78-79, which is within the noise. The average is now over 128.
- Ignoring weights up to 20% above the typical one, also under uneven load, raised the first 5 s from 2,910 to 2,963 MiB/s in virtual time.
  `weights.toml` was unchanged.
- Flattening a wide reader's load on all but its outlying disks gained nothing (2,914 against 2,910).

## The start of a run

The first second held 96 of a run's 180 reads above 15 ms, while 2,000 connections were set up. Three changes followed, which
were not measured separately:

- A client with 8 handles on one file connects to all shards at once, if there are at most 128.
- A new connection suspends the socket delay, which each round trip of its handshake would otherwise pay.
- The first slice after a seek is 16 KiB, so a read behind another read's return seek waits 1.9 ms less.

A primary also holds writes until a new group is active, where it used to refuse them.

## Result

One run each, with all of these changes and those in [data-path-cpu.md](data-path-cpu.md).

| Workload | Cores that the hypervisor took | Checkpoint MiB/s | Worst job's read p99 | Reads above 15 ms in the first second |
| --- | --- | --- | --- | --- |
| `main-job` | 0.0 | 3,030 | 12.4 ms | 0 |
| `main-job`, 28 s | 4.0 | 2,909 | 17.4 ms | 5 |
| `main-job`, 25 s, without connecting at open | 8.4 | 2,285 | 42 ms | 151 |
| `checkpoint-alone` | 0.1 | 3,819 | | |

So a run is only meaningful together with the steal time in `/proc/stat`. The first 3 s of the main job are still 7% slower,
while placement follows the streaming reader's uneven start.

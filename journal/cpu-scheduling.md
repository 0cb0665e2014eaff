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

## Still open

- The first second of a run gets 70% of the steady rate and holds a tenth of the slow reads. Connections, groups and buffer
  pools are all created then. Without it the main job would be about 1.5 points higher.
- In `checkpoint-alone` the disks are 94% busy and flush 68 times a second, where 2.5 MiB commits would need 46. The time
  that requests spend in run queues comes out of the 3.9 MiB that each disk has in flight.

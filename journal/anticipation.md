# The checkpoint among other jobs: anticipation and placement margin

This describes the design of commit c1e1159. [one-tag-rule.md](one-tag-rule.md) says what replaced it.

## Problem

The first real runs of `main-job.toml` gave the checkpoint 68 to 79% of its limit. The two light backlogged
jobs got up to four times their share, and yet some of their requests took 3 s. A 64-server run takes the
whole machine, so we wrote `workload_model`, which runs a workload file on the production client, metadata and
storage code in virtual time. It showed the same faults. The figures below are its single runs of 6 to 8 s,
including a first second in which the checkpoint gets only about 2,450 MiB/s. The limit is 3,498 MiB/s, and
175 for each light job.

## Steps

| Change, on top of those above | ocean | atmosphere | postprocess |
| --- | --- | --- | --- |
| Cache hits charged ([read-ahead.md](read-ahead.md)) | 2,595 | 355 | 538 |
| A preempting read displaces two seeks | 2,734 | 284 | 485 |
| Anticipation for 4 ms | 2,865 | 180 | 341 |
| The same for 15 ms | 2,914 | 147 | 231 |
| 10 ms, stronger aging, wider placement tolerances, and other changes to the fair queue | 2,991 | 149 | 185 |

**Placement margin.** The three disks with 33 small reads a second got 0.8 of the usual weight, but could
deliver only about 0.7. In a 16-server version, over 300 of the 500 ranks gathered at one of them and the other
disks ran dry. The error is not symmetric: too little weight wastes part of three disks, too much slows all of
them. Counting two seeks raised that version, without the light jobs, from 80% to 89%; three gave 87%.

**Anticipation.** A blocking checkpoint's queue on a disk runs empty many times a second, because its ranks wait
for commits elsewhere. Each time, a light job took a whole turn and the virtual time jumped to its tag, which
cancelled its debt. The turn stalled the partner disk, whose queue then ran empty too. So when the queue of a job
that uses over half of a disk empties, the disk now waits up to 10 ms before it serves a job with a later tag.
Short reads with credit, reservations and overdue requests do not wait. The cost is idle time beside a job that
uses just over half of a disk and cannot use more.

**Start.** A new job is charged as if it were as wide as the current ones. That average included a job that had
just finished, so every job started as 1.5 disks wide, and 38 of the first second's 100 narrow reads took
over 15 ms. Without finished jobs it was 7.

**Deletions.** With 24 MiB/s disks, small reads had a p99 of 34 to 61 ms, in episodes after each checkpoint. Deleting
the old file is a brief turn of a very heavy job, which clamps the credit of every idle job. A job whose rate is
under half its share now preempts without credit: 12 to 13 ms.

**The slowest request.** `postprocess` runs nearly alone for the first 0.2 s, while the checkpoint opens its file,
and repays that over the next four seconds. Its requests then took up to 3.4 s. Basing its admission allowance on its
share, not its achieved rate, gave 2.4 s; a slower start of read-ahead gave 1.8 s; both gave 1.4 s.

**Open.** That repayment also leaves the worst 10 s share at 0.81 and 0.77 (seeds 1 and 2, 11 s runs, ocean 3,016 and
3,013 MiB/s), against the promised 0.8. An aging factor of 1.6 raised `postprocess` from 137 to 163 MiB/s, but already 1.2
lowered the worst share of `weights.toml` from 0.92 to 0.85.

## What did not help

| Change | ocean, against about 2,970 |
| --- | --- |
| Arrival order in place of lowest offset first | 2,872 |
| An age bound of 400 ms in place of 100 | 2,950 |
| Commits of 13 or 30 flush times | 2,915; 2,964 |
| 3.5 displaced seeks | 2,853 |
| Segments of 32 MiB for each pair | 2,874 (but `restart-read` rises from 85.6% to 89.8%) |

Without the two light jobs the checkpoint settles at 90% of its limit. The rest is flushes: with 3.9 MiB in flight
for each disk, small reads leave queues uneven, and a disk flushes about 80 times a second where 44 would do.

## Credit for the dominant writer's queue

Small reads make ranks gather at a few disks while others run dry. The light jobs take a seventh of each disk, and can wait. So
a job that uses most of a disk now gets up to 0.5 s of credit for the transfer time of its queued writes.

Single runs of a 16-server version without `stations`, as percentages of the limit. "Late timers" adds to every timer a delay with a
mean of 0.1 ms, or 2 ms for one in eight, which reproduces the throughput and the p99 of 64 real servers on 32 cores.

| Credit for 10 ms of queue, and bound | Exact timers | Late timers |
| --- | --- | --- |
| None | 87.6 | 82.0 |
| 0.08 s, 0.5 s | | 83.1 |
| 0.2 s, 0.4 s | 88.9 | |
| 0.3 s, 0.4 s | | 83.8 |
| 0.4 s, 0.7 s | | 84.6 |
| 0.8 s, 0.5 s | | 84.6 |

We took 0.6 s and 0.5 s, which raised 11 s of the whole `main-job.toml` from 2,980 to 3,025 MiB/s and left the light jobs at 151.
Quanta of 8 ms (+0.3), one matching of disks for all files (+0.2) and commits of 50 or 70% of the pending writes (-0.3, -1.0) were not kept.

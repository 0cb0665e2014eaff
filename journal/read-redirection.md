# What limits the main job, and redirecting short reads

## Problem

The checkpoint of `main-job` gets 84% of its limit on real processes, and the aim is 90%. Each disk spends 78% of its time on
transfers, 11% on seeks (the limit allows 8%), 7% on 70 flushes a second where 44 would do, and 4% idle. The extra flushes and the
idle time have one cause: reads stall some disks, the blocking ranks gather there, and the queues of the others run empty.

## Constants

A version with 16 servers, in virtual time with late timers, two seeds each. None of these moved the checkpoint by more than a point from
82.2 and 83.6%: commits of 14 to 26 flush times, read turns of 2 to 8 seeks, the size and slope of the dominant writer's penalty,
the overdue age, a longer lead, and a later flush on an empty queue.

## Redirection

A short, uncached read goes to the other replica if the dominant writer has a long backlog here. Virtual time, exact timers, a round trip of 1 ms,
means of three seeds:

| Redirect if the backlog exceeds | Checkpoint, % of its limit | Flushes/s | Read p99, ms |
| --- | --- | --- | --- |
| Never | 87.7 | 60 | 12.2 |
| That of the other replica, which no server can know | 90.1 | 50 | 13.0 |
| 6 ms; 10 ms; 15 ms; 25 ms | 88.8; 89.4; 89.6; 89.2 | 55; 53; 51; 54 | 13.1; 12.8; 12.9; 12.0 |
| Its own recent mean | 89.1 | 54 | 12.8 |
| The writer's mean wait on all disks | 88.4 | 56 | 12.2 |
| Three seek times | 89.6 | 52 | 12.7 |

The last rule is `experiments/redirect-short-reads.patch`. On real processes, alternating:

| Machine | Without | With |
| --- | --- | --- |
| 16 servers on 8 cores, the two runs of five with under 1 core-second of steal | 86.1, 86.1%; p99 11.2, 11.9 ms | 87.8, 87.9%; 12.0, 12.4 ms |
| 64 servers on 32 cores, steal 1 to 3 | 2,937, 2,951, 2,961 MiB/s; p99 of four jobs 13.7 to 15.8 ms | 2,970, 2,958, 2,975; 14.4 to 18.7 ms |

We did not keep it. Where servers share cores, the two extra wake-ups cost the reads more than the checkpoint gains, and the reads are
the nearer to their bound. It is worth another try on servers with cores of their own. A fixed lead of 2.2 ms, a socket delay of 0.3 ms
and slices of 1.5 ms changed the 16-server runs by less than the host's noise.

Reading a larger block around each random read would raise the cache's hit rate, but only because the benchmark's analysis files
fit in the caches. We did not try it.

## The lone checkpoint

`checkpoint-alone` on 32 cores, steal under 3 core-seconds, 14 or 16 s:

| Build | MiB/s | Flushes/s |
| --- | --- | --- |
| c1e1159, also with larger disks | 3,752, 3,758 | 47 |
| Now, twelve runs with and without moves, smoothed rates, or equal weights | 3,600 to 3,683 | 56 to 62 |
| Now, with larger disks | 3,575 | 62 |
| Now, with one matching for all files | 3,693 | 54 |

So about 3 of the 4 to 5 points are the price of changing partners, which lets a repair read from 31 disks
([repair-placement.md](repair-placement.md)). With 16 servers the loss is 1 point. The profile shows no single cause for the rest.
Under heavy steal the loss is far larger (2,633 MiB/s, 28 moves), because the learned rates then jump and the layouts follow them.

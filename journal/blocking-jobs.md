# Blocking jobs beside a stream

## Problem

At weight 8 beside a stream of weight 1, 32 blocking ranks got 45 of the 288 MiB/s that they get alone (`workloads/blocking-writers.toml`).
Tags order appends, not flushes. A small record goes first, and then waits while the stream fills a 20 ms commit on both replicas. A backlog over
160 KiB cannot preempt, and anticipation needs half of a disk's time, which the starved job never gets. `workload_model` hid the collective case, because it ignored barriers.

The promise is 80% of the weighted share of the delivered bytes, here 71% of the total. All figures are MiB/s in virtual time on 8 reference disks, unless they say otherwise.

## Remedies

The first five remedies are from a prototype, `experiments/blocking-job-remedies.patch`, with one seed each. A cell has the blocking job, the stream, and the job's part of its share.

| Remedy | Writers | Collective |
| --- | --- | --- |
| Each alone | 288, 471 | 412, 471 |
| None | 45, 441: 0.10 | 106, 375: 0.25 |
| Flush the job's records before serving the stream | 105, 344: 0.26 | 157, 324: 0.37 |
| That, and end the stream's turn | 136, 305: 0.35 | 220, 256: 0.52 |
| Both, and 128 KiB stripe units for the stream | 214, 193: 0.59 | 309, 157: 0.75 |
| Each disk idles 1 ms for the job | 205, 122: 0.71 | 228, 224: 0.57 |
| Fixed time slices of 100 ms on the wall clock | 245, 77: 0.86 | 357, 65: 0.95 |
| **Suspension with feedback** (`src/scheduler/coscheduler.cc`) | 242, 83: 0.84 | 327, 102: 0.86 |

Only synchronized slices keep the promise. A request needs two disks and a collective step needs all, so disks that leave the job the same time at different
moments gain little: with clocks spread over the whole period, the final code gives 70 and 128. A spread of 10 ms gives 240 and 325, and one of 50 ms 229 and 307.
The price is 33% of the total for the writers and 11% for the collective. Periods of 200 and 400 ms gave the same rates within 1%; the longer one spans more flushes of a nearline disk.

Each disk computes the plan from the counters, so there is no coordinator. The length of a suspension is proportional to the job's shortfall between 95% and 85% of its share, so it is no longer than the promise needs.

## What each rule is for

| Rule | Without it | With it |
| --- | --- | --- |
| A length for each job, not one interval for the disk. Weights 8, 4 and a stream of 1 | 137, 116, 147 | 183, 100, 72 |
| A writer's weight counts twice in time. The stream reads | 193, 109 | 223, 66 |
| A failed trial is repeated soon. Two blocking jobs, 8 and 1 | 217, 116 | 244, 74 |
| The claim grows with the speedup. 64 ranks that compute for 100 ms between writes (22, 461 with no protection) | 24, 329 at a threshold of 1.2 | 22.5, 444 |
| A narrow job claims less | Not measured. A log writer on two disks would stall a striped checkpoint on all | |

The trial exists because occupancy cannot tell a blocking job from one with a fixed arrival rate: under contention both always have a request at a disk. 2,000 arrivals a second
now cost the stream 4% (394 to 378).

## Other cases

| Blocking job, others | Before | After |
| --- | --- | --- |
| Weights 1 and 1 | 44, 431 | 164, 225 |
| Weights 1 and 4 | 45, 440 | 81, 377 |
| Four streams | 46, 429 | 196, 168 |
| With 80 small reads a second; their p99 | 37, 399; 15 ms | 173, 62; 15 ms |
| 4 ranks | 6.5, 477 | 64, 60 |
| 1 rank | 1.6, 483 | 17, 149 |
| A reservation of 100 at weight 1 against 8, on 4 disks | | 105, 69 |
| Nearline disks, writers (86 alone) | 19, 630 | 69, 128 |
| Nearline disks, collective (281 alone) | 47, 644 | 246, 95 |
| Flash, writers (2,157 alone) | 963, 7,949 | 2,070, 1,073 |
| Flash, collective (4,108 alone) | 1,872, 7,949 | 3,865, 1,189 |
| A stream with 512 MiB in flight | | 218, 97 |
| `main-job-small`, three seeds | 423, 420, 418 | The same |
| `main-job` for 12 s; the worst read p99 of a job | 3,114; 13.8 ms | 3,120; 14.0 ms |

Seeds 2 and 3 give the writers 240 and 242, and the collective 330 and 328.

## Real processes

Three alternating runs each on an idle machine of 32 cores, against commit 0e91892.

| | Before | After | Part of the share | The file's minimum |
| --- | --- | --- | --- | --- |
| `blocking-writers` | 41, 432-433 | 204-207, 72-73 | 0.83 | 205: two runs of three |
| `blocking-collective` | 89-90, 383-386 | 242-244, 81-82 | 0.84 | 293: **missed** |
| `main-job-small`; read p99 | 412-417; 9.9-11.2 ms | 414-419; 10.1-10.4 ms | | 400 |

The stream's slowest request took 1.4 to 1.54 s. The files' minimums follow from the rates alone in virtual time. Real ranks have a longer round trip; their rates alone were not measured here.

## Suspensions that idled the disks

**A reservation claimed 90% of the time, whatever it was worth.** It now claims the disk time in which the other jobs would transfer its attainable bytes, plus at most as much again or half of the rest.
The attainable rate is the job's measured rate under protection. A cell has the reserved job of weight 1, and a stream of weight 8, on 4 disks.

| Reserved job | Before | After |
| --- | --- | --- |
| 2 readers of 4 KiB, 20 reserved, disks of 32 MiB/s (0.5, 43 with no reservation) | 1.3, 9.7; slowest request 2.3 s | 0.5, 41; 0.6 s |
| 16 writers, 200 reserved | 133, 26 | 120, 48 |
| 16 writers, 100 reserved | 105, 69 | 102, 76 |
| The same with late timers | 101, 26 | 84, 64 |
| 16 writers, 130 reserved | 133, 26 | 117, 54 |

The last two rows are the price: a reservation near the job's rate alone is missed, so that the stream does not starve.
Two variants failed. Allowing no overhead for an unattainable reservation gave 65 and 111 at 200, so a larger reservation got less than a smaller one. Estimating the capacity as the stream's rate over its
unsuspended time fell as the suspension grew, which left the stream 27. Bytes for each second of disk time do not depend on the suspension.

**A job that sent only early in each period passed the trial**, because it had no service outside its protection. Occupancy is now also bounded by twice its lowest value in a quarter of the period.
With bursts of 100 ms at weight 8, the job and the stream had 35 and 30, and now have 6.5 and 238. Bursts of 60 to 280 ms leave the stream at least 229.
The quarters' averages start at 1. Starting at 0 kept every new job out of the plan for a period, and failed three tests of shares and waits.
A job that keeps one request in flight between its bursts probably still passes, like any job that is slow alone. That was not measured.

**The stream's slowest request of 2.7 s on nearline disks** no longer occurred after [the change to gathered requests](gathered-requests.md), and with no change here: 1.2 to 1.3 s in `workload_model` with four seeds,
8 to 128 ranks, and the collective. Which part of that change removed it was not traced. A test now covers the case.

## The cost on flash

On flash, suspensions cost about 65% of the total. Their cause is that a stream more than doubles the ranks' latency: a record waits behind the device's queue, behind a whole record of 1 MiB, and for the commit to fill.
If the ranks kept 80% of their rate alone, their trial would fail and nothing would be suspended. Single runs of `workload_model`, with the jobs of `blocking-writers.toml` on 8 flash drives. The ranks alone get 2,139.

| Option, without suspensions unless stated | Ranks | Stream |
| --- | --- | --- |
| Suspensions (today) | 1,946 | 2,114 |
| None | 950 | 10,569 |
| Commit as soon as a job's queue is empty, at most once in 4 flush times | 1,203 | 9,943 |
| Also slices of 256 KiB, and a lead time of 40 us | 1,248 | 9,860 |
| Also stripe units of 256 KiB for the stream | 1,722 | 8,560 |
| The same with the usual lead time of 150 us | 1,525 | 8,793 |

So all four changes are needed. `experiments/flash-latency-mode.patch` makes the first three for 10 s after a suspension. On 4 drives, with suspensions, it raised a stream with units of 256 KiB from 1,118 to 1,674, beside ranks at 970, and
did nothing for one with units of 1 MiB. It was not kept: large writers get 1 MiB units, smaller units would cost every client four times the requests, and a real drive may need the longer lead. A large record that could be
logged in several frames would remove that obstacle. `RequestPacer` acts only after a request has taken 850 ms, and none of these took over 370.

## Wrong guesses

- The flows' decaying sums of the counters outlive an idle period. A reader that had written its input looked far ahead, was suspended, and its p99 rose to 400 ms. The plan now has its own averages.
- A ramp from 95% to 90% gave the writers 249, but with late timers the stream's slowest request took 2.8 s in place of 1.6 s.
- Averages ripple by 5% within a period, so a reservation's ramp from 1.0 to 1.15 settled at exactly 1.0. It is now 1.05 to 1.25.

## Open

- A job that is slow alone stays under 80% of its share of the bytes, because the others keep their weighted time: 4 ranks have 0.58, and the nearline writers 0.39. Strict bytes would idle the cluster for one rank.
- A large reservation leaves a stream about half of the remaining bandwidth ([SHARE167](bugs/share165-blocking-jobs.md)).
- A stream with several seconds of its share in flight leaves the writers 0.78 of their share, probably because its requests reach their deadline during a suspension.
- A few ranks on many disks are below the occupancy threshold. Flushing their records first, which idles no disk, would suit them.
- System jobs are never suspended, so a repair delays blocking ranks as before.
- When all jobs start together on fresh disks, a job of small reads can be suspended once: 5 reads of 960 took 30 to 146 ms.

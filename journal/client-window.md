# Requests behind a client's window

Figures are from virtual time unless they say otherwise. "Before" is commit dcd51d5f, and "mixes" are those of the [manual's sweep](../docs/fairness.md#measurements).

## Problem

In 14 of the 160 mixes from seed 810001, a job with under 1 s of its share in flight waited over 2 s. A log of those requests showed that many were sent only once, after 6 to 9 s in their client.
A deferral had cut the window to one request. The disk then admitted that request, and its deadline served it 1.3 s later. So the channel completed one request in 1.3 s, and the disk saw none of the others.

## Changes

| Change | Why | Its test without it |
| --- | --- | --- |
| A window that has blocked requests for 40 ms doubles | A disk defers at once, so silence means admission | 16 writes take 16 s, against under 1.5 s |
| An overdraft admits requests from an age of 0.3 s | Younger ones filled the queue, and the disk then served all jobs in order of arrival. [An earlier attempt](gathered-requests.md#what-remains) failed on the window | A new request gets an overdraft |
| The deadline of a job that may overdraw counts the client's wait | It makes up for those 0.3 s | A request that is 1.2 s old waits over 0.5 s more |
| A write keeps its client wait while the store is blocked | The disk forgot it when the backlog was briefly empty | `share2-wide-overwriter` waits 1.94 to 2.17 s, against 1.67 to 1.80 s (4 seeds, in a variant with further rules) |
| A suspended job's bytes in flight are judged by its rate | Its share of bytes was a sixth of its rate. It had received its overdrafts because windows made its pending bytes look uneven | The suspended stream on nearline disks waits 2.8 s |

The price is more deferred attempts, and a deferred write carries its data. We did not count them. Four simulations took 0%, 8%, 23% and 35% more CPU time.

## Each rule alone

The 17 mixes that failed before ran 202 times in all, each time with a random half of these rules, and always with the growing window. The table has the fitted effects. Small changes move a mix by chance, so only effects of about twice the standard error mean anything.

| Rule | Worst share (standard error 0.009) | Runs below 0.8 (4.8 points) | Runs over 2 s (4.6 points) | Kept |
| --- | --- | --- | --- | --- |
| Overdraft from 0.3 s | +0.010 | -5.8 | -2.6 | Yes. It also cut the deadline's turns by 5 points |
| The client's wait in the deadline | -0.012 | +9.4 | -9.4 | Yes, because the first rule needs it |
| A deadline of 1.8 s from end to end for every job with a mean wait under 1.3 s | -0.034 | +14.1 | -1.2 | No |
| An overdraft whenever the oldest deferred request is 1.5 times as old as the mean wait | -0.009 | +5.3 | +9.4 | No |
| A minimum latency of at least 1.1 times the job's seconds in flight | -0.016 | +9.3 | +7.3 | No |
| A minimum latency of at most 1.15 times that | +0.010 | -2.3 | +6.4 | No |
| Only jobs that may overdraw are charged | +0.007 | -1.9 | -2.9 | No |
| A deadline of 0.3 s for a writer that is leaving | +0.002 | -5.4 | +3.9 | No |

The window alone took those 17 mixes from 14 to 8 with a wait over 2 s. They were chosen for failing, so part of that is chance.
The last rule is `experiments/leaving-writer-deadline.patch`, which replaces the scheduler's part of these changes. It raised `share7-segmented-checkpoint` from 76-86 to 84-88 MiB/s, but left the narrow job of `RecoveryTest` 0.7998 of its share.

## Gaps between begun units

A seal reported every gap of under two stripes as held. With regions of four units, most of the file therefore stayed on the narrow job's disks. A gap now stays open after a unit that ends in unwritten bytes, and the leader then closes no gaps either.
That alone took `share7-segmented-checkpoint` from 42-75 MiB/s (3 seeds) to 75-87 (4 seeds). Keeping no gaps at all gave about the same, but each move of a sequential writer would list up to 256 ranges.

## Results

Seeds 940001 to 940300 were not used for any decision.

| Of 300 mixes | Before | After | Goal |
| --- | --- | --- | --- |
| A job below 0.8 of its max-min share | **8**, at worst 0.05 | **10**, at worst 0.04 | 0 |
| A job below 0.8 of its weighted share too | **1**, at 0.67 | 0 | 0 |
| Mean of the worst share | 0.929 | 0.933 | |
| Longest admitted wait | 1.92 s | 1.70 s | 2 s |
| Over 2 s from end to end | **17** | **8** | 3 |
| Over 3 s | **9**, at worst 17 s | **2**, at worst 12 s | 0 |
| Turns that the deadline decides | 7.4% | 4.3% | |

Six mixes are below 0.8 in both, and three of them fell by 0.03 to 0.10. So the waits improved, and the shares did not.

Workloads, with three seeds and late timers. The real runs are single runs at real-time priority on a busy 32-core machine, some of them two at a time. Misses are bold.

| Workload (minimum) | Before: MiB/s; slowest, s | After | After, on real processes |
| --- | --- | --- | --- |
| `share2-equal-readers`, narrow (28) | **26** to 35; 1.85 to **2.03** | 28.4 to 32; 1.65 to 1.82 | 45; 1.64 |
| `share2-narrow-writer`, stream (16) | 61 to 158; 1.50 to 1.68 | 89 to 117; 1.50 to 1.59 | 127; 1.50 |
| `share2-other-replica-idle`, stream (120) | 125 to 148; 1.72 to 1.89 | 126 to 143; 1.50 to 1.55 | **90**; 1.55 |
| `share2-wide-overwriter`, wide (21) | 40 to 43; 1.61 to 1.64 | 34 to 39; 1.73 to 1.92 | 33; 1.90 |
| `share7-segmented-checkpoint` (73) | **42** to 75; 1.56 to 1.59 | 78 to 86; 1.56 to 1.58 | 80; 1.63 |
| `share8-restart-reads`, share (0.8) | 0.91 to 0.97; 1.58 to 1.61 | 0.90 to 0.97; 1.57 to 1.58 | 0.96; 1.49 |
| `blocking-writers`, ranks (205) | **180 to 181**; 1.21 to 1.45 | **179 to 181**; 1.21 to 1.51 | 211; 1.53 |
| `blocking-collective`, ranks (293) | **249 to 251**; 1.41 to 1.49 | **246 to 251**; 1.42 | **250**; 1.41 |
| `main-job-nearline`, share (0.8); 12 s, one seed | Not run | 0.97; 1.60 | Not run |
| `main-job`; 8 s with its start, one seed | 2,873; 1.59 | 2,860; 1.58 | Not run |

The minimums of the blocking workloads follow from the ranks' rates alone with exact timers, 288 and 412 MiB/s. With late timers they get 210 and 295 alone, and the real collective gets 298.
So its minimum of 293 would leave the stream almost nothing. The miss of `share2-other-replica-idle` was not traced.

## Faults, and jobs that start and stop

Five pairs of a victim and its competitors ran in six conditions each, with one seed: steady, a server's restart, a partition of 1 s, and three patterns of stopping and starting the competitors. The code was dcd51d5f with the change of the gaps.
The victim's slowest request took at most 1.2 s, not counting a fault and the 6 s after it. It kept 0.8 of its share, but only just beside a wide overwriter ([SHARE441](bugs/share441-overwriter-bursts.md)).
After a restart, the longest queue time of any job, the repair included, was 4 to 8 s in three pairs. We did not check which job that was.

On real processes with the final code, a narrow writer of weight 8 ran for 56 s on two of six servers. A wide overwriter was paused four times, killed and replaced, and another server was killed and restarted.
The narrow writer's worst 10 s, which were its first, had 12.4 of the 15.2 MiB/s of its disks, and its slowest write took 1.3 s.

The restored seeds of SHARE3, SHARE8 and SHARE300 (10, 10 and 4) pass before and after these changes.

## Known causes of the remaining misses

- A job with a deep queue is charged for an overdraft that it never received. In seed 810122 that exhausted the disk's total for 7 s, in a variant, and four small writers got none. Not charging it had no clear effect over all mixes.
- The minimum latency of 1.5 s holds a job with about 1 s in flight to 0.7 of its share, as in seed 940032. Bounding it had no clear effect either.
- A reader with half of its requests at a disk of its own waits for itself, as in seed 810086.
- [SHARE440](bugs/share440-light-writer.md).

## Wrong guesses

- We blamed the window for [the readers' regression](bytes-in-flight.md#a-regression-for-readers). With a growing window and without that fix, `share2-other-replica-idle` still waits up to 12 s.
  `workload_model` shows that regression in 25 s for each of four seeds, at 2.3 to 10 s. The scenario of `WaitTest.StreamingReader*` showed it in none of eight runs, so its test is one of `FairQueue`.

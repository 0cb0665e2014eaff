# One tag rule

## Problem

The scheduler of commit c1e1159 had nine selection rules and about 130 constants ([dmclock](dmclock.md), [pacing](pacing.md),
[anticipation](anticipation.md)). Its sweep ran on a toy server. On the production engine, 15 of 40 small mixes had a job below 0.8 of its share, and
19 had an admitted request that waited over 2 s. A blocking writer on flash got 0.9 MiB/s, with a p99 of 65 ms.

All figures here are from virtual time. "Mixes" is `fairness_sweep`, "20 jobs" is `weights.toml`, and "checkpoint" is the main job at a quarter of its size.
Effects are fitted from three batches of 1,200 to 2,100 runs, in which each parameter was at a random one of two or three levels.

## Design

[docs/fairness.md](../docs/fairness.md) has the rule. `TagQueue` and `ServiceEstimator` have no clock and are tested alone.

- **Bounds apply only to confirmed service.** If the debt bound cut an estimate and the counters then refunded all of it, a false note would buy credit.
- **Tags are in seconds of a job's entitlement**, from the max-min division of the disk's time. We did not use the measured rate of the virtual time, which
  stalls while a heavy newcomer spends its credit.
- **Admission is a threshold on the predicted wait** that falls as the disk fills. That gives tag order without a sorted list of deferred jobs.
- **The primary asks the secondary.** A credit in the secondary's reply would arrive a whole wait too late, and a refusal of the copy would come after the primary has started.

## What each mechanism gains

`fairness_sweep --first-seed 31001 --count 24 --max-disks 8 --max-jobs 40 --duration-s 12`, with one flag each.

| Variant | Median of the worst share | Mixes below 0.8 | Mixes with an admitted wait over 2 s | Turns that the deadline decides |
| --- | --- | --- | --- | --- |
| Everything | 0.93 | 2 | 0 | 0% |
| No notes | 0.94 | 2 | 0 | 0% |
| No counters | 0.69 | 15 | 0 | 0% |
| No aging | 0.94 | 1 | 1 | 10% |
| No admission | 0.38 | 20 | 16 | 32% |

Without aging, 22 mixes have a wait of over 2 s from end to end, against 11. These rows are from after the [later corrections](pacing-light-jobs.md). Before them, with 0.93 and one mix for everything:

| Variant | Median of the worst share | Mixes below 0.8 |
| --- | --- | --- |
| Neither notes nor counters | 0.56 | 21 |
| No load-aware placement | 0.76 | 14 |
| Per-server fairness | 0.58 | 21 |
| No new files in the warm-up | 0.93 | 1 |

So notes alone gain 13 points, but beside the counters their gain is within the noise. Ordering keys take the mean p99 of the jobs of `striped-operations.toml` from 83-136 ms to 73-94 ms (three seeds of 15 s).

On seeds 30001 to 30100 of the sweep in docs/fairness.md, the old scheduler had 49 of 98 mixes below 0.8 and 52 with an admitted wait over 2 s (at worst 8.7 s). The new one has 23 of 100,
and 5 (2.3 s); it also ran with an hour's other changes to placement and reads. With only the scheduler changed, the checkpoint went from 754 to 758 MiB/s, and from 710 to 714 with late timers.

## What became of the old special cases

| Old mechanism | Measured alone in the new design | Now |
| --- | --- | --- |
| Deadline that counts the client's wait | 20 jobs: slowest -0.1 s. Mixes: longest admitted wait +0.14 s | Deleted |
| Pacing | Not ported. The old design's slowest request of the 20 jobs is 1.7 s, the new one's 1.6 to 2.9 s | Deleted |
| Pooled allowance | 20 jobs: slowest -0.2 s | Kept, from the mean wait |
| Queue credit of the dominant writer | Checkpoint +2.4%, but -17 points of share in `overlapping-checkpoints` | A penalty for a short queue: +0.8%, at no cost in share |
| Anticipation | Checkpoint -0.5%; its slowest request -0.5 s, read p99 -0.3 ms | Kept |
| Transition floor for a wide writer | Without it a checkpoint on 24 servers got 718 MiB/s, with writes of 8 s; with it 1,156 and 1.1 s. The old design: 1,259 and 0.8 s | Kept, as a decaying floor |
| Slow writers' load counts as immovable | No effect, now that segments move | Deleted |
| A 5 s average of readers' load | Checkpoint -0.7% at 4 s against 1 s | Deleted |
| Drain probes, a slow start by request count, a second floor for striped jobs, preemption without credit | Not ported, and not measured alone | Deleted |

## Constants

The put-off, the aging and the debt have [changed since](pacing-light-jobs.md).

| Constant | Follows from |
| --- | --- |
| 0.8 s admitted, 1.15 s until the debt is paid off, 1.5 s deadline | The 2 s promise. Admitting 0.15 s more costs the mixes 1.5 points, and shortens the slowest request of the 20 jobs by 0.24 s |
| Aging of 0.5; 1.2 s of the client's wait | Their product with the longest wait is a one-time error of about a tenth of a 10 s window. Aging of 1 costs 1.9 points |
| Credit of 0.6 s; tolerance of 0.25 s | The 1.25 bound after an idle time. Two rounds of unconfirmed service must fit in the tolerance |
| Debt | Computed: just beyond the end of admission |
| Forgiveness of 0.15 | 20 jobs: slowest -0.3 s. At 0.4 the mixes lose 7.7 points |
| Floor of 0.1 | It is the most that displaced jobs take from a disk's owners |
| Quanta of 4 and 20 seek times | A reader's turn transfers for at least as long as it seeks |
| Placement gain of 0.75 for each second of excess wait | Mixes +0.8 points. At 1.5 the layouts oscillate, and the 20 jobs lose 5% |

The queue, the estimator and admission have 39 named constants, of which 8 only bound memory or precision. The aim was 25.

## Failures and wrong guesses

- A debt survived idleness, because the virtual time stood still too. A reader that had just written its input waited 0.5 s.
- A system job of weight 1,000 that was backlogged for one round shrank all entitlements to nothing, and requests were deferred on an idle disk.
- A fresh disk believed that it was ten times as fast as it was, and admitted 4 s of work. Its capacity now starts at 25 ms.
- We blamed forgiveness, the floor and aging for swings between 0.7 and 1.3 of two jobs' shares. The planner had assumed that all files of a job have its latest layout policy.
- We took the slowest requests of the 20 jobs for debt. But aging relative to the job's mean wait, twice the aging, and a bank of unused forgiveness all left them as they were.
  Admitting 1 s shortened them from 2.7 to 2.0 s in two runs. Our explanation is that one disk is briefly overloaded for all jobs, which no order of service cures.
- Without a prediction from local service, the checkpoint's light jobs lose 2 points of share, so notes alone are too late within a round.

## Debt after a sharp rise of the share

A [simpler rule](pacing-light-jobs.md#debt-when-the-share-changes) has replaced this one.

In the main job, the reads of `postprocess` on one disk waited 2 to 4 s. A log of each round's tags showed the cause. In the second round after the start, that disk's estimate of
a light job's share fell from 164 to 23 MiB/s, and then returned to 154. Rescaling multiplied the cost of that round by seven. The job's other disks kept serving it, so the excess
debt on this disk faded only by forgiveness, and admission deferred its reads meanwhile. Now a debt keeps its cost if the share more than doubles in a round.

The main job with `duration_s=8 late_timers=true`; the mixes are those of `RandomMixTest`:

| Variant | Slowest request for seeds 1 to 4, s | Checkpoint, MiB/s | Remarks |
| --- | --- | --- | --- |
| Before | 2.67, 2.10, 2.16, 1.19 | 2,885 to 2,901 | Small reads' p99 14.1 to 14.7 ms |
| A debt keeps its cost through a rise of over 2 and the fall after it (chosen) | 1.19, 1.16, 2.20, 1.21 | 2,883 to 2,909 | Small reads' p99 14.0 to 14.7 ms |
| An earlier form of that, with a threshold of 1.25 | 1.13, 1.29, 2.09, 1.06 | 2,892 to 2,908 | One mix at 0.79 of its share |
| A debt grows by at most 1.25 in a round | 1.09, 1.14, 3.09, not run | 2,865 to 2,896 | One mix at 0.76. The fall after an overshoot forgives debt on some disks only |
| A lower share applies one round later | 1.24, 1.26, 4.34, 1.71 | 2,801 to 2,878 | |
| A read that is deferred after 0.3 s tries the other replica | 2.29, not run, 2.02, not run | 2,892 to 2,901 | No gain for the 20 jobs |

The threshold of 2 was chosen after 1.25 had failed that mix, so the test is no independent evidence for it. On 11 mixes from seeds 31001 to 31012, the mean of the worst share went from 0.948 to 0.942.
With seed 3 the reader gets idle disks before the checkpoint starts, and repays that debt. The 20 jobs keep their shares and throughput, but their slowest request did not improve: with late timers and seeds 1 to 4 it went from
2.06, 2.71, 2.54 and 2.80 s to 3.33, 3.15, 2.56 and 2.88 s. All their requests over 2 s are reads, most of which start 5 to 8 s into the run. That cause is not known.

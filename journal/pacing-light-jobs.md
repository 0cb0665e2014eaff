# Why mixes missed their shares

## Problem

With [one tag rule](one-tag-rule.md), 92 of 496 mixes had a job below 0.8 of its promised share, and 22 had an admitted wait over 2 s. We printed each job's rate, sorted the jobs
by direction and by the requests that they are owed in a window, and traced the tags of single jobs. All figures are from virtual time unless they say otherwise.

The sweep first got a correction: it never closed its input files, so a reader repeated its first reads. After that, 22 of 148 mixes missed. Of those:

| Class | Mixes | Cause |
| --- | --- | --- |
| A job or group that is owed 50 to 150 requests in a window, nearly always with readers | 21 | The three causes below, which each took a few points from it |
| A light writer that can use one idle disk | 1 | Open |

1. **Jobs owed 2 to 16 requests got 1.4 times their share.** Every disk admitted one of their requests at the same moment, and the debt bound forgave all but two.
2. **Throttled readers paid twice.** A read that waited 1 s for its share was hedged, and both replicas served and charged it.
3. **A doubled entitlement.** For a job with an uneven spread, the allocation subtracted a demand that it had never added.

The waits over 2 s came in the first seconds of mixes with hundreds of jobs on slow disks. A disk that had only written took a seek for 0.1 ms.

## What each change gains

On the 31 or 32 quickest mixes of over 100 jobs from seeds 30001 to 30160. Each row includes those above it.

| Change | Below 0.8 of the promised share | Mean of the worst max-min share | Admitted wait over 2 s |
| --- | --- | --- | --- |
| Before | 13 | 0.805 | 4 |
| The entitlement, credits in seconds, and a debt that keeps its cost | 14 | 0.796 | 6 |
| Pacing by a phase of the job and a phase of the disk | 10 | 0.827 | 2 |
| No hedging of throttled reads | 5 | 0.854 | 2 |
| Jobs that start in one round divide the disk | 2 | 0.884 | 1 |
| A request counts as at most 12 s | 1 | 0.889 | 1 |

On 64 mixes of over 100 jobs on the slowest disks, a limit of 10 s left two below 0.8, and one of 7 s none. Three had a wait over 2 s with a put-off of 1 s, and three with 0.9 s.
None had once a disk admitted only 16 reads before its first seeks, and counted two seeks for a read.

On 98 mixes of all sizes:

| Variant | Mean of the worst share | Remarks |
| --- | --- | --- |
| Aging of 0.5 | 0.909 | With the put-off of 1 s, a flood of 5,000 processes got 8% too much |
| Aging of 0.35 (a third was chosen) | 0.916 | |
| No forgiveness | 0.908 | 49 mixes with a wait over 2 s from end to end, against 37. Kept |
| No pooled allowance | 0.906 | The main job's slowest request takes 1.1 to 1.7 s, against 1.1 to 1.2. Kept |
| Full capacity on an idle disk, and no prediction from local service | 0.901 | Ten admitted waits over 2 s. Both kept |

## Debt when the share changes

The earlier rule kept a debt's length in seconds, with a second scale for each job as an exception after a sharp rise. We expected to remove its cause, the estimate's drop at a job's start.
But a new file begins on one pair of disks, so for a round the others' share there really is small. The fault was to multiply a debt at all. Now it keeps its cost, and gets at most a quarter longer in a round.

| Rule, on 63 mixes | Mean of the worst share |
| --- | --- |
| The second scale | 0.892 |
| At most 1.25 times longer (chosen) | 0.896 |
| At most twice as long | 0.891 |

The price is that the fall after an overshoot forgives debt: 69% of it after a fourfold overshoot. The main job's slowest request for four seeds was 1.05 to 1.27 s, against 1.16 to 2.20 s.

The debt bound was derived from the end of admission, so less aging cut it to 1.7 s. A narrow reader beside a wide one then got 0.965 of its share (mean of five seeds), because more of the wide one's bursts was forgiven.
With 2 s it gets 0.98. The sweeps in docs/fairness.md ran with 1.7 s; on 66 of their mixes, the mean of the worst share was 0.923 with that and 0.917 with 2 s, and the same number missed.

## The slow reads of twenty jobs

`weights.toml` had reads of 2.6 to 3.3 s. The changes above brought that to 2.0 to 2.5 s. The rest came from placement, which followed the waits that convoys cause.

| Feedback from the excess wait | Runs of twenty jobs under 2 s | Checkpoint of the main job, mean MiB/s | Mixes |
| --- | --- | --- | --- |
| Gain of 0.75 | 1 of 4 | 2,874 | 0.910 |
| The same, averaged over 3 s | 1 of 4 | 2,881 (three runs) | 0.915 |
| None | 4 of 4 | 2,864 | 0.894 |
| Gain of 0.3 | 4 of 8 | 2,896 | 0.918 |
| Gain of 0.75 beyond 0.15 s | 7 of 8 | 2,853 | 0.916 |
| The same, but from zero where one job has half of the disk (chosen) | 13 of 16 | 2,910 | 0.912 |

The first and third rows have an aging of 0.5, and the others a third. The checkpoint's runs differ by up to 4% between seeds.

## Flash

With late timers, an 800 MiB/s disk was learned as one of 290 to 5,000 MiB/s: after a late timer, six operations complete at once, and such a run replaced the average. A small read's cost is
proportional to that rate. Credit was also compared in cost, so a heavy reader with full credit preceded a light job with full credit for 0.3 s.

| `flash-mix.toml`, 12 s with late timers | p99 of `lookups` |
| --- | --- |
| Before | 456 ms |
| A run must last 10 ms, and the average covers 250 ms | 79 ms |
| Credits compared in seconds | 11 ms |

The disk also idled for up to 8 ms for a dominant job. With two seek times in place of that, `few` went from 1,358 to 1,487 MiB/s on real processes (one run each).

Seed 811275 of the workload generator, with smaller files on real processes, had a read p99 of 383 ms before (one run), and 7.5 to 14 ms afterwards (four runs).

## Open

- In nine of 328 small mixes, a job gets under 0.8 of its max-min share. In those that we examined, it is a light job that is owed time on disks which heavier jobs leave partly idle. Its max-min share is then many
  times its weighted one, and needs nearly exact layouts.
- `flash-mix.toml` has a p99 of 6 to 10 ms for `lookups`, while each server uses most of a core. Its slowest request rose from 22 to about 150 ms; we suspect the limit on a disk's first reads.
- `ensemble-day.toml` holds at a quarter of its size on real processes, as it did before, so its miss at full size is not explained.
- There are still 39 constants. Each of the four mechanisms that we tried to delete showed a gain.

## Failures and wrong guesses

- We took the readers' missing 5% for the cost of their seeks, and nearly changed the cost formula. It was hedging.
- We took the admitted waits for too long a put-off. Shortening it changed nothing.
- Assuming 25 ms for each read before the first seek made a fresh disk admit one read at a time.
- A longer average of the excess wait did not calm placement.

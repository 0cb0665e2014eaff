# Shares and the 2 s bound together

This describes the design of commit c1e1159. [one-tag-rule.md](one-tag-rule.md) says what replaced it.

## Problem

A closed-loop striped job piles all its requests up at its slowest disk. The first design forced them through at the
deadline, which gave the job more than its share on every disk ([dmclock.md](dmclock.md#the-2-s-bound)). Deferring them
kept the shares, but they took up to 14 s. `weights.toml` had a worst share of 0.63 on real processes, and 14 of 60 random
mixes (seeds from 5001) had a job below 0.8.

The mean latency of a closed loop is fixed by Little's law, so the only way to shorten the tail at a fixed rate is to
lengthen the other requests. No work-conserving rule can do that.

Sources: "mixes" is `fairness_sweep`; "20 jobs" is `weights.toml` on idealized disks; "model" is `workload_model`.

## Pacing designs

The slowest request of 20 jobs, with one disk 15% slow, which placement treats as noise (two seeds):

| Design | Slowest | Why not |
| --- | --- | --- |
| None | 12.5-14.4 s | |
| A delay in proportion to the worst disk's wait, bounded by each process's mean | 7.8-7.9 s | It oscillates: the queue drains, the delay ends, and all requests rush back |
| A fraction of the job's mean latency, from a slowly decaying peak wait | 1.7-2.1 s | A writer that had left a contended disk was paced by its last requests there: 0.18 of its share. 18 of 89 mixes below 0.8, against 9 without pacing |
| The same, requested by the contended disk only while new operations reach it (chosen) | 1.9-5.4 s | 7 to 9 of 89 mixes below 0.8, against 7 without pacing |

With even disks, pacing takes the slowest request of the 20 jobs from 2.0-4.4 s to 1.2-1.4 s, and the worst share from 0.975
to 0.96. Behind two contended disks of 16, a wide reader's slowest request falls from 6.5 s to 1.6 s at the same share.
Pacing costs the mixes 0.7% of their throughput.

## Other causes, found one at a time

| Cause | Fix | Effect |
| --- | --- | --- |
| The pooled allowance ignored debt | Removed, then restored as a factor that fades with debt and stops on a busy disk | Removal alone: 14 to 6 of 60 mixes |
| Deep queues took all admission memory of a fast disk | Allowances divide the memory | A reader at 0.62 rose above 0.8 |
| Predicted remote service was refunded over 0.7 s | Each round replaces exactly its own prediction | With the later deadline, 20 jobs: 0.93 to 0.97 |
| Read-ahead was charged when issued, and up to 0.7 s of a share lay unread in caches | Charged when requested; hits within the share need no turn | Not measured alone. With all changes, the reader beside a checkpoint on 24 MiB/s disks rose from 0.70-0.84 to 0.87-0.95 |
| Slow writers kept layouts chosen before any load was known | The plan counts up to 70% of their load as fixed | Model: the favoured jobs fell from 1.06 to 1.03, and the worst rose from 0.946 to 0.954 |
| Reads waited 0.8 s for the client's credit, and then a whole deadline | The client wait counts towards the deadline of a job within its share | Model: slowest 2.3 to 1.6 s |

We misread that last one three times: as deferrals, as the order of cache hits, and as credit lowered by replies. The
changes for those guesses are correct and were kept, but only printing one request's receipt found the cause.

A first sweep of 200 mixes of up to 1,000 jobs (seeds from 9001) had 61 below 0.8 and a lowest share of 0.09. It showed three faults:

| Fault | Fix | Effect on that mix |
| --- | --- | --- |
| A debt from an idle moment was worth over 16 s of the later share | Old debts are cut to twice the bound. At 1.2 times, the noise cut legitimate ones too | 0.09 to 0.71, at 1.2 times |
| With only slow writers, all of them overcorrected for each other | At most a quarter of all writes counts as fixed | 0.45 to 0.86, with a fifth |
| Each of hundreds of jobs had a first request admitted | They wait while the disk holds a deadline's worth | 6.7 s to under 2 s; another stayed at 9.8 s |

New seeds then gave the figures in docs/fairness.md. Before those three fixes, the 60 mixes of the first paragraph had 4 below 0.8.
Of six mixes on 1,000 disks, three finished within their limits of time and memory, with shares of 0.94, 0.93 and 0.39 (13, 4 and 63 jobs).

## What each mechanism gains

`fairness_sweep --first-seed 2001 --count 30 --max-disks 16 --max-jobs 30 --duration-s 12`. All rows but the last predate those three fixes.

| Variant | Median share | Lowest | Below 0.8 | Throughput |
| --- | --- | --- | --- | --- |
| Per-server fairness | 0.65 | 0.26 | 21 | 1.02 |
| Neither notes nor counters | 0.65 | 0.25 | 18 | 1.03 |
| Notes only | 0.74 | 0.27 | 18 | 1.00 |
| Counters only | 0.94 | 0.86 | 0 | 0.99 |
| No load-aware placement | 0.72 | 0.03 | 19 | 0.82 |
| Everything | 0.94 | 0.31 | 1 | 0.99 |
| No pacing | 0.95 | 0.69 | 2 | 0.99 |

docs/policies.md has the gain of ordering keys, and [aioli.md](aioli.md) those of merging and waiting.

## Parameters

We ran 5,000 simulations with 32 parameters each at one of two random levels, and fitted the main effects. Points are of the
worst share of the 20 jobs, with a standard error of 0.15.

| Change | Points | Slowest |
| --- | --- | --- |
| Pacing on the debt as well as on the wait (dropped) | -2.1 | -0.1 s |
| An aging factor of 0.9 in place of 0.4 | -1.2 | -0.2 s |
| A debt bound 0.45 s beyond the end of admission (dropped) | -1.0 | +0.35 s |
| Forgiving debt at up to 12% (dropped) | -0.9 | |
| A target wait of 1.25 s in place of 0.9 | +1.1 | |
| Absorbing corrections in 0.15 s and not at once | +0.7 | -0.4 s |

Without gain: forgiving the debt of a job's first second, a sharper placement solver, a displaced seek for streaming readers,
and a debt bound that includes a whole quantum.

## Open

No parameter moves the tail of the mixes much. What remains is of three kinds: a reader's minimum quantum of four seeks is
over a second of its share when a hundred jobs use one disk; a light writer keeps an outdated layout for the whole run; and
the ideal gives a job what much heavier ones leave, so that an error of a few percent in their placement is most of its share.
The dominant writer's queue credit ([anticipation.md](anticipation.md)) took one mix from 0.97 to under 0.5; we have not found why.
The readers of `weights.toml` wander by 5% around their share in a 10 s window, so its target of 0.95 holds only in some runs.

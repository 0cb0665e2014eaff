# Global fairness: what is taken from dmClock and what is changed

This describes the design of commit c1e1159. [one-tag-rule.md](one-tag-rule.md) says what replaced it.

Sources of the figures: `fairness_sweep` (production scheduler and placement on idealized disks), `workload_model`
(all production code in virtual time), and single real runs on a shared, busy 32-core machine. "Share" is the
lowest ratio of any job's rate to its ideal in any 10 s window.

[pacing.md](pacing.md) records the later changes to charging, admission and the floor.

## Taken

Weight, reservation and limit tags for each job on each disk; tags that advance by service received anywhere; burst
credit; service notes from clients; and, from DSFQ, a floor of per-server fairness.

## Changed

| dmClock | Here | Reason |
| --- | --- | --- |
| Notes are the only remote information | Shards add up rates in a butterfly; notes are the fallback | A process on one group reports nothing about its siblings |
| A note is a delta for one server | A note is a cumulative total | Duplicates, reordering and forwarding to the secondary are harmless, and the client keeps no state for each disk |
| Remote service delays the next request | A slice is charged for the job's width at once, and the difference from the reported service is absorbed in 0.7 s | See "Charging" |
| Credit is realigned after 300 s | Credit is at most 0.5 s and debt about 1 s | A pause must not bank service |
| The reservation phase has its own counter | All service counts towards the reservation | The same allocation, with one counter |
| No bound on waiting | Admission, aging and a deadline | Tags order requests but do not bound queues |

## What each mechanism gains

`fairness_sweep --first-seed 2001 --count 30 --max-disks 16 --max-jobs 30`, at commit 3ab72af:

| Variant | Median share | Lowest | Mixes below 0.8 |
| --- | --- | --- | --- |
| Per-server fairness, with placement | 0.62 | 0.10 | 21 |
| Neither notes nor counters | 0.64 | 0.20 | 21 |
| Notes only | 0.70 | 0.24 | 20 |
| Counters only | 0.85 | 0.21 | 13 |
| Both, without load-aware placement | 0.31 | 0.03 | 21 |
| Everything | 0.89 | 0.43 | 14 |
| Everything, first segments placed before any load was known | 0.83 | 0.49 | 13 |

At that commit, 200 larger mixes (seeds from 1001, up to 32 disks and 100 jobs) had a median of 0.79, a lowest share of
0.09, 103 mixes below 0.8 and 7 with a wait over 2 s. Global fairness without placement is worse than per-server fairness. The gain of coordination has not been measured:
turning `ordering_keys` off changed nothing in `workload_model`, which may not apply that switch.

## Charging

**First design** (commit 81bd66d): keep the job's unpaid cluster-wide service, and pay it in proportion to local
service. This is the same as a local weight in proportion to the job's local fraction. It has positive feedback: a job
that misses a turn has less recent local service, so its next slice costs more. In one mix a light writer got 0.19 of
its share. Averaging over 0.8 s instead of 0.4 s gave it 0.92. An averaging time that grew for light jobs undercharged
them, and took a mix of 24 equal jobs from 0.83 to 0.63.

**Chosen:** predict and correct. The tag follows the reported service by time, whether or not the disk serves the job,
so the two disks of a group agree on the order. The light writer got 0.94. Two bugs came with it: a charge that the
debt bound had cut was refunded in full, and sharing one correction between the weight and rate tags then halved a
reservation.

Also tried, without gain: forgiving debt in idle time (the granularity of slices made busy disks look idle); the
measured rate of the virtual time as the unit of credit (0.93 against 0.94 on 20 jobs); 2 s of credit.

## The 2 s bound

A closed-loop job's requests gather at whichever disk is slowest for it. With admission by the local share, requests
of `weights.toml` took up to 12.5 s in a real run, although no job had a second of its share in flight. Two changes:

- **Pooled allowance.** A congested disk may use the allowance that the job leaves unused elsewhere. On the 20-job
  simulation the slowest request fell from 7.4-12.2 s to 1.7 s.
- **Aging.** Waiting counts as credit. On that simulation factors of 0, 0.5 and 1.5 gave shares of 0.91, 0.93 and
  0.76 (means of three seeds).

Pooling has a price. The deadline forces the pooled requests through the bottleneck, and the job's other requests flow
freely, so deep queues got up to 2.7 times their share. Jobs with more than 1.2 s outstanding now get no pooled
allowance. On eight of the worst mixes the mean share is 0.75, against 0.87 with no pooling at all. That conflict
between the share and the end-to-end bound led to [pacing](pacing.md).

Deadline turns of one slice made overdue readers seek after each slice, and shares on slow disks fell as low as 0.05. A
deadline turn now lasts a minimum quantum.

## A narrow job arrives

In `narrow-stream.toml` the checkpoint fell from 3,100 MiB/s to 200 and did not recover in 11 s. Our explanation: when
most ranks block on three disks, the rest run ahead and allocate many segments before placement has noticed. Keeping
the wide writer at its per-server share for 1.4 s of disk time brought it back to 3,000 MiB/s within 4 s in one run. In a later run it dipped a second time, 5 to 7 s
after the arrival, for a reason that we have not found. With that rule
applied to seek-bound jobs too, `narrow-reads.toml` had a p99 of 467 ms, so they are exempt, and they preempt whatever
the length of their queue.

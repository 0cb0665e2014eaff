# Requests that gather at one disk

All figures are from virtual time. "Mixes" is `fairness_sweep --max-disks 8 --max-jobs 40 --disk-rate 32MiB --duration-s 12`.

## Problem

A job incurs debt on all its disks, but only its bottleneck collects it. With *B* bytes in flight, a rate *x* and a fraction *f* of its requests at the bottleneck, the mean
latency is *B*/*x*, and the wait there is *B*/(*f x*). A narrow job therefore stalled a wide one for 9 to 22 s ([SHARE2](bugs/share2-narrow-job.md)). Streaming reads were also pinned to the contended replica.

## Design

[The manual](../docs/fairness.md#requests-that-gather-at-one-disk) has the rules: reads avoid the bottleneck, an overdraft admits gathered requests, the deadline serves them, and a minimum latency
in the clients collects the debt on the other disks. The deadline now depends on the queued work, which gives the proof. The rule that paid off an admitted request's debt
is deleted, except for jobs that are owed few requests.

An earlier prototype deferred requests until they were 0.8 s old, and counted that wait towards the deadline. Its slowest requests took 1.9 to 2.4 s. Each part alone, as the slowest
request beside a narrow writer and the mixes of 48 with a wait over 2 s:

| Prototype | Slowest, s | Mixes |
| --- | --- | --- |
| Unchanged | 20 | 22 |
| Other replica | 23 | 18 |
| Overdraft | 7.3 | 11 |
| Overdraft and minimum latency | 2.5 | 5 |

Admitting at once needs no second deadline, and no request waits behind a client's small window.

## Variants

On 16 mixes, chosen from seeds 70001 to 70048 because some variant failed them. The old scheduler has a wait over 2 s in 12, and a job below 0.8 of its max-min share in 1.
Similar variants differ by two or three mixes, so only large differences mean anything.

| Variant | Wait over 2 s | Below 0.8 |
| --- | --- | --- |
| Overdraft for a mean wait under 0.8 s | 6 | 2 |
| Under 1.3 s, whatever is in flight. Deep queues take the overdraft | 3 | 10 |
| The same, with the client's wait in the deadline. Three mixes have an admitted wait over 2 s | 2 | 11 |
| The same, admitted only at an age of 0.6 s | 4 | 3 |
| Overdraft by the estimate of what is in flight, or a short mean wait | 0 | 4 |
| The same with the new deadline, without paying off debt, and with steeper pacing | 0 | 2 |
| At most 1.1 s queued, and only for jobs in debt | 5 | 2 |
| At most 1.3 s queued | 0 | 1 |
| The same with the corrections below, except the last | 0 | 5 |

## Failures, and the rule that each left

- Diverting the reads of a job on busy disks only moved its load. It gathered more slowly, and ran at twice its share meanwhile. So diversion needs uncontended disks.
- Diverting small reads raised their p99 from under 20 ms to 45 ms beside a blocking job. The client already balances those.
- A fresh disk overdrew at several times its true cost, and a request waited 2.1 s. So a disk first serves for 1 s.
- The overdraft delayed the end of a repair, so there is none while one is queued.
- A wide writer that had already moved was paced for its first burst, and lost 12%. Ending the pacing after 0.5 s, or always ignoring 0.3 s of overdraft, cost the narrow job
  of an overwriter its share or left the loss. So that part is free only for 4 s.
- Without paying off their debt, 200 jobs that are owed few requests filled the disks' capacity, and a job with credit lost 10% to 25%.
- An overdraft counts twice if the job's other disks are contended. We added that for the shares of the last row, and did not measure it alone.
- With seeks of 12 ms an admitted request waited 2.1 s, so the deadline leaves time for a whole turn.
- Deleting the forgiveness of debt lowered a share after a repair from 0.80 to 0.75. Floor tags are what protects a job from false notes. Both stay.
- Each stripe unit of an append was delayed by itself, under the append lock: a record of 4 MiB blocked another client's append for 76 s, and an append with a timeout of 1 s failed.
  Eight write-backs of dirty pages took 12 s, and a recall of access waits for those. Twenty buffered overwrites delayed another client's open by 30 s.
  So none of these is paced, and a cancellation ends any delay (`PacingTest`).

## What remains

While the deadline serves in order of arrival, a job with little in flight loses share. Jobs with about 1 s in flight cause that, by filling the queue. Admitting their requests only
at an age of 0.3 s restored the shares of eight mixes, but four then had a wait over 2 s, at worst 6 s. A likely cause is that a deferral shrinks the client's window to one request.

## Results

The manual has the sweep on new seeds. Its worst mix is seed 810116 on nearline disks, where the deadline decides 44% of the turns; we have not traced it.
The main job (11 s, one seed, before the last three small changes) writes 2,919 MiB/s, as it did before. Workloads, with three seeds and late timers:

| Workload | Slowest request, s | Wide job, MiB/s | Other job |
| --- | --- | --- | --- |
| A reader beside a narrow writer | 1.65 to 1.81 | 131 to 163 | 26 |
| The same with idle replicas | 1.58 to 2.13 | 105 to 139 | 26 |
| Two equal readers | 1.85 to 2.22 | 82 to 129 | 29 to 35 |
| An overwriter | 1.58 to 1.65 | 40 to 51 | 22 to 23 |
| A segmented checkpoint | 1.55 to 1.57 | 38 to 53 | 26 to 28 |
| A restart | 1.49 to 2.27 | 35 to 38 | 145 to 146 |

## The previous scheduler's sweeps

```
build/bin/fairness_sweep --first-seed 50001 --count 320 --max-disks 8 --max-jobs 40 --disk-rate 32MiB --duration-s 12
```

Before release 0.4.0, no mix had a job below 0.8 of both its max-min and its weighted share, or an admitted wait over 2 s. In **8**, a job was below 0.8 of its max-min share, at worst at 0.45.
The wait from end to end was over 2 s in **87**, and over 10 s in **14**. [Earlier sweeps](../journal/earlier-measurements.md#fairness-sweeps) had a job below 0.8 of its max-min share in **5** of 10 mixes on 1,000 servers, and a worst share of **0.06** on up to 12.

## On real processes

Three runs of 2355ea1 on a 32-core machine, each checked against its workload's expectations. The `share` workloads ran three at a time, the others alone.

| Workload | Runs that hold | Misses |
| --- | --- | --- |
| `share2-equal-readers`, `share2-wide-overwriter`, `blocking-writers`, `main-job-nearline` | 3 | |
| `share2-narrow-writer` | 2 | Slowest request 2.22 s |
| `share2-other-replica-idle` | 1 | Stream at 89 and 119.4 MiB/s, against 120 |
| `share7-segmented-checkpoint` | 1 | Checkpoint at 57 and 66 MiB/s, against 73 |
| `share8-restart-reads` | 1 | Slowest request 2.27 and 2.26 s |
| `blocking-collective` | 0 | 244 to 248 MiB/s, against 293 |

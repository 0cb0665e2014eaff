# Measuring what a job has in flight

Figures are from virtual time unless they say otherwise. A range is the lowest and the highest value over the seeds.

## Problem

`test_jobs_get_their_weighted_shares` failed once, with the lightest job at 76% of its share. That was no accident of a loaded machine: in 18 runs on real processes
the job got 0.77 to 1.06, with a median of 0.85, and three runs failed.

The job has 2.9 s of its share in flight, so it should get no [overdraft](gathered-requests.md). But the disks inferred that figure from the mean wait, which starts at zero and has
two averages behind it. For 2.5 s they admitted everything, and the deadline gave the job 2.3 times its share. It then got nearly nothing for 1.5 s while it repaid a debt of 2 s,
and the test's window began in that pause. With overdrafts disabled, four real runs gave 0.96 to 0.99. Preparation, migration and late counter rounds had no part in it.

## The estimate

The counters now carry each job's pending bytes: what is queued, plus the larger of what is deferred and what Little's law gives for the arrivals' waits in their clients. That is known after two rounds.
Until then a job gets no overdraft. A short mean wait also counts as gathering only at a disk that has 1.5 times an even part of those bytes.

| Worst job's share, from 5 to 11 s | Before | After |
| --- | --- | --- |
| Weights 1, 2 and 4, late timers | 0.91 to 1.00 (40 seeds) | 0.97 to 1.00 (28) |
| Weights 1, 1, 1 and 3, late timers | 0.83 to 0.99 (20) | 0.97 to 1.00 (14) |
| The integration test's lightest job, real processes | 0.77 to 1.06 (18 runs) | 0.95 to 1.03 (19) |

The estimate is about a quarter too high while requests are deferred, and several times too high for a reader in log order, whose batches all carry the wait of their oldest read.

## Four bounds that had been loosened

| Test | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| A restart when a heavy writer arrives, 2 s | The bound on credit turned the last round of the old share into 1.1 s of debt. Reads also wait up to 0.7 s in the client for their batch, which the deadline ignored | A fall of the share cancels that debt. After a fall by a factor of three, the job is judged by its earlier share, and the deadline counts the client's wait | 1.83 to 2.37 s (16 seeds) | 1.38 to 1.61 s (14) |
| A reader with 1 s of its limit in flight, 2 s | A disk multiplies its own service by the job's width, so it serves about seven requests a second however old they are. A deferral then shrinks the client's window to one request | Under 1.5 s of the limit in flight, a request of 0.4 s is admitted, the deadline counts the client's wait, and the window stays open. Little's law keeps the limit | 1.75 to 2.31 s (8) | 1.51 to 1.60 s (18) |
| A wide writer beside a narrow one, 95% | Not the change of matching. The free part of the overdraft ended after 4 s, and the writer was paced on all disks just as it left the last contended unit | A disk that a writer is leaving asks for no minimum latency | 0.80 to 0.95 (8) | 0.954 to 0.982 (3, with the worst of those 8) |
| The admitted wait of mix 7, 2 s | An overdraft admitted 1.3 s of reads at their sorted cost. In order of arrival they took 2.1 s | A turn of the deadline continues for 40 ms with adjacent reads. For an overdraft, a read counts a seek, up to 1.25 times its recent time | 1.81 to 2.14 s (8) | 1.57 to 1.86 s (16), with a worst share of 0.86 to 0.95 |

Each part alone:

| Variant | Result |
| --- | --- |
| Restart: only the cancelled debt | 1.38 to 3.42 s |
| Restart: that and the client's wait in the deadline, without the overdraft | 1.38 to 2.91 s |
| Wide writer: the free part lasts while the writer leaves | 0.89 to 0.99 (8) |
| Limit: without the open window | 1.62 to 1.99 s, mean 1.74 |
| Mix 7, without adjacent reads: a whole seek for each read | 1.57 to 1.69 s, but a worst share of 0.77 to 0.89 |
| The same, up to 1.5 times the recent time | 1.64 to 1.80 s, but a worst share of 0.75 to 0.89 |
| The same, up to 1.25 times | 1.62 to 2.09 s |

The main job's checkpoint (8 s, one seed, late timers, without the adjacent reads) writes 2,892 MiB/s, against 2,886 before.

## Random mixes

The first 48 seeds of the manual's sweep. Variants differ by two or three mixes by chance.

| Variant | Mean of the worst max-min share | Below 0.8 | Over 2 s from end to end | Turns that the deadline decides |
| --- | --- | --- | --- | --- |
| Before | 0.927 | 1 | 5, at worst 3.7 s | 9% |
| All of the above, before the last changes for leaving writers, limits and adjacent reads | 0.934 | 2 | 2, at worst 2.6 s | 5% |
| An open window for every job with an overdraft | 0.924 | 3 | 3, at worst 6.7 s | 5% |
| An earlier form, with the client's wait in the deadline of every job under 2 s in flight | 0.919 | 3 | 4, at worst 4.5 s | 24% |

The same fix raised the blocking writers of SHARE166 to 0.78 to 0.84 of their share (10 seeds), so that bug stays open. The restart of SHARE8 with 24 ranks takes 1.59 to 1.78 s (9 seeds).

## A regression for readers

The test of an even part first applied to readers too. On real processes, the stream of `share2-other-replica-idle` then waited up to 15 s, which no test in virtual time showed.
Probably a starved reader's window shrinks to one request, so the disk sees too few pending bytes to grant the overdraft that would end the wait. Readers are now exempt again; they still need spare disks.

| Slowest request of the wide reader, on a busy machine | Before the estimate | With the test | Without it |
| --- | --- | --- | --- |
| `share2-other-replica-idle` | 1.5 to 1.8 s (7 runs) | 2.1 to 15.2 s (7) | 1.6 to 2.0 s (5) |
| `share2-equal-readers`, either job | 1.6 to 1.9 s (3) | 1.6 to 4.4 s (3) | 1.6 to 1.9 s (6) |

The figures of these workloads for [commit 2fd9c0a7](lab-workloads.md) precede this fix. `BottleneckTest.ReaderGetsAnOverdraft*` covers it, and [the guess about the window was wrong](client-window.md#wrong-guesses).

## Wrong guesses

- We trusted the estimate alone to protect a limit. It omits writes that wait for their commit, so a writer with 1.9 s of its limit in flight got 121% of it in one of three real runs.
  Its mean wait must now be under 1.3 s as well. A condition on its recent rate was too noisy, and left the reader at up to 2.3 s.
- We blamed the limited reader's waits on disks that convert the counters with their own late round times. Exact amounts changed nothing: a mean of 1.98 s against 1.97 s.
- A steeper lead for old requests made that reader oscillate, with waits of up to 3.2 s at 96% of its limit.

## A test that depended on its seeds

`DeepQueueTakesNoOverdraftWhenJobsStart` allowed each of four runs 25% in each window of 3 s. After unrelated changes, one had 25.2%. Of 64 seeds, 7 failed before those changes, 9 after them, and 7 with all overdrafts disabled.
So the excess is no overdraft: the light job gets 1.19 to 1.20 times its share from 1 to 4 s, and repays it in the next window. Its cause was not traced, and no promise covers so short a window.
The test now runs 16 seeds. Their mean may be off by 25% in the first window, 12% in the second and 5% later, and each run by 45%, 30% and 15%.
A model tester chose these bounds by mutation: looser ones missed the removal of `has_most_requests`.

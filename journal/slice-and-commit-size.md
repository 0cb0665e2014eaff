# Slice size, commit size and the device queue

## Problem

A small read cannot preempt a write that the device already has, so writes should be short and submitted
late. The disk must never idle, so they should be submitted early. A flush costs 1 ms, so commits should be
large; but 2,000 blocking ranks have only 3.9 MiB in flight on each of 64 disks, and ranks that wait for a
commit send nothing.

Unless marked as real, figures are single runs of `engine_benchmark` (see [aioli.md](aioli.md)). "With
reads" is `--disks 8 --writers 250 --small_reads_per_s 10 --seconds 20`, whose limit is 91%.

## When to submit

`DevicePipeline` learns transfer, seek and flush times from completions and submits the next operation one
lead time before the predicted end of the submitted work: 150 us plus three times the mean lateness of its
own timers. We did not build a fixed depth of two: by arithmetic a read could then wait for another read
(4.5 ms) and the write behind it with its seek (6.5 ms), and end at 15.5 ms. The same rule gives flash a deep
queue, since many short operations fit in the lead time.

## Slice size

| Slice | Write, with reads | Read p50 | Read p99 |
| --- | --- | --- | --- |
| 0.5 ms (64 KiB) | 83.7% | 5.2 ms | 9.4 ms |
| 1 ms | 83.1% | 5.4 ms | 9.9 ms |
| **2 ms (256 KiB)** | 84.3% | 5.9 ms | 10.9 ms |
| 4 ms | 83.6% | 6.8 ms | 12.8 ms |
| 8 ms | 83.8% | 8.1 ms | 16.7 ms |

The model has no cost for each operation, so short slices look free. On a real machine each is a timer, a
system call and a chance of a gap, so we keep 2 ms.

## Commit size

The log is flushed when no write is queued, before a long turn of reads, or when it holds a multiple of the
bytes that the disk transfers in one flush time.

| Multiple | Alone (16 disks, 500 writers) | With reads |
| --- | --- | --- |
| 4 (0.5 MiB) | 81.1% | 72.9% |
| 8 | 89.2% | 79.5% |
| 12 | 92.2% | 82.6% |
| **20 (2.5 MiB)** | 94.9% | 84.3% |
| 32 | 96.0% | 83.3% |
| 64 (in effect, only on an empty queue) | 93.7% | 79.0% |

Large commits leave too few requests queued to cover a partner's seeks, and the disk idles. They also let
ranks drift: with 10 ms pauses, a multiple of 12 read back at 79% and 20 at 65% ([read-ahead.md](read-ahead.md)).

Flushing on an empty queue makes the size follow the backlog:

| Case | Result | Limit |
| --- | --- | --- |
| 8 ms flush, 500 writers on 16 disks | 77.9% | 79%: everything in flight (3.9 MiB) in each commit |
| 1.3 writers for each disk | 40.1%, p50 2.9 ms | The design's model gave 36% |
| Flash (2,000 MiB/s, 50 us flush) | 94.6% | |

A wrong guess: commits were first at least one slice time (2 ms) long. On flash that is all the data in
flight, so the disks idled for each round trip and gave 85.9%. The minimum is now one slice of at most 1 MiB.

## Inputs that we did not tune to

Single runs of `workload_model` on `main-job-small.toml` with one change each. The limit counts seeks and no flushes.

| Change | Checkpoint, of its limit | Read p99 |
| --- | --- | --- |
| None | 91.1% | 10.6 ms |
| Ranks pause for 5 ms on average | 90.3% | 10.1 ms |
| One file of 4 MiB for each process | 89.2% | 19.4 ms |
| Each rank in its own part of the file | 88.7% | 10.4 ms |
| Pieces of 300,000 bytes; of 1 MiB | 92.7%; 93.6% | 9.9; 10.7 ms |
| Pieces of 16 KiB | 69.2% | 10.0 ms |
| 8 ms flush | 71.0% | 14.6 ms |
| Flash (2,000 MiB/s) | 93.3% | 2.8 ms |
| 2 servers of 24 disks | 88.9% | 10.1 ms |
| Random overwrites of a file that fills 71% of the raw disks | 13.2% | 15.5 ms |

With 16 KiB pieces or an 8 ms flush the data in flight is the limit: even if every commit held all of it, flushes would
take 12% and 21% of the time. The last row is the cleaner's worst case, and we have not worked on it.

## Late timers

The pipeline restarted its prediction at each completion, so a thread that woke late submitted the next operation late as well. It now
keeps its own estimate of the end of the queue. A disk that has had no short read for 10 s also allows a lead of 16 times the timers'
lateness, up to 6 ms; a flush on an empty queue keeps the short lead. With [late timers](anticipation.md) the two raised a lone checkpoint from
86.8% to 90.1%. The first alone, in the main job, gave 0.2 points. There, a lead of up to 4 ms gave 1 to 2 points more, but every millisecond of
it is in front of a read. Slices of 1 ms lost 11 points.
Flushing early when the queue is about to run empty changed four cases by -0.6 to +0.7 points, and was not kept.

## The tail of small reads

Single runs of `workload_model` on `main-job-small.toml`.

| Change | Checkpoint | Read p99 | Kept |
| --- | --- | --- | --- |
| None | 91.0% | 10.8 ms | |
| The slice that seeks back to the log has the minimum length | 91.1% | 10.3 ms | Yes |
| Also, the first read always overtakes a commit | 91.3% | 9.8 ms | Yes |
| Also, a read within 2 seek times of another goes to the other replica | 91.5% | 9.4 ms | No |
| The same within 8 seek times | 92.3% | 10.7 ms | No |

Redirection keeps the members of a pair level, but with late timers it gained only 0.3 points, and it adds a round trip. It is the commit
"Redirect every other isolated read to the partner disk". Redirecting on a predicted wait of 3 to 5 ms left
31 to 39 of 8,000 reads over 15 ms with late timers, against 40. Flushing a half-full commit before a read gained nothing and added 2 ms.

With a file for each process the p99 was 21 to 26 ms. Deletions ran as `system.urgent`, whose weight of 1,000 made every other job's share look
tiny, so reads stopped preempting. They now run as `system.clean`.

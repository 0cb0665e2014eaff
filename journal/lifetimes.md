# Data of different lifetimes

## Problem

Once the logs had wrapped, the checkpoint of `mixed-lifetimes.toml` fell from 397 to 184 MiB/s (42% of its limit), and the p99 of small reads rose from 9 to 30 ms.
In `log-lines.toml`, 15 KB/s of log lines took a large writer from 66 to 34 MiB/s. Chunks and migration had changed neither, because the data dies before it is cold.

Figures are single runs of `workload_model`, after the workload's `skip_s`. "2 servers" is `mixed-lifetimes` at a quarter of its size, multiplied by four.

A trace of each victim showed the causes:

- **Log lines.** Each zone of 2.2 MiB kept 1 to 6 lines. Cleaning it took a seek for each, a write, two flushes and several turns: as long as filling it.
- **Longer-lived files.** Each zone kept 9%, in pieces of 256 KiB. Their seeks take a fifth of the disk's time. The copies of eight jobs then shared zones, and were copied again.
- **The p99.** While writers wait, the engine served the cleaner without asking the fair queue, so no read could preempt it.

## Options

| Option | Verdict |
| --- | --- |
| A log position for each job | Not built. Each write of 2 ms would pay two seeks, or wait for hundreds of milliseconds. Recovery would have to order several logs |
| One more position for all slow writers | Not built. It saves the second write (6%) for as much in seeks, delays those writers by 150 ms, and still mixes their lifetimes |
| Another choice of victims | Not built. All zones of the log have the same survivors |
| Read whole zones | Not built. That is 11 bytes read for each survivor's byte |
| Keep survivors in memory until their zone is a victim | Enough for log lines. A real checkpoint lives for hours, so larger writers would not fit |
| **Move the minority's writes from memory, soon after their commit, to a zone for each job** | Chosen. A commit still writes one place, and the move is the cleaner's log entry, so neither the format nor recovery changes |

| Change, each on top of the previous | 2 servers | 8 servers | Read p99 | Log lines |
| --- | --- | --- | --- | --- |
| None | 201 | 184 | 30 to 39 ms | 33.9 |
| Moves from memory into the cleaner's zone | 271 | | 33 | 52.3 |
| A zone of their own, and fewer superblock writes | 284 | | 26 | |
| A zone for each job | 312 | 311 | 12 | 59.0 |
| The cleaner's turn is 12 seeks long, so a move takes one turn | 323 (with 16 seeks) | 326 (325 with seed 2) | 12 | 57.6 |
| All disks start their moves at the same wall times, so blocking writers pause once | | 332 | 11 | 57.3 |

On real processes, `log-lines` got 56.2 MiB/s. `mixed-lifetimes` ran for only 80 s: from second 40 on it got 316 MiB/s with a p99 of 11.9 ms, and the model
316 in the same seconds. The model's rate rises later. `main-job.toml` got 3,077 MiB/s before and 3,072 after in the model, with a p99 of 11.4 and 11.9 ms.

With a zone for each job the cleaner reads almost nothing. Of the remaining loss, the second write takes 6% of the disk's time, the moves' seeks 2%, checkpoints 2%,
and the log's jumps between scattered zones 2%. The last two come from zones of 16 MiB, and would be far smaller on a real disk.

Letting reads preempt the cleaner matters where it still runs. By itself it lowered the p99 of `write-aged.toml` from 38 to 13 ms (59 ms before with another seed).

## When data is written twice

- Only on a disk whose seek is longer than a slice. Flash reads scattered data at no extra cost, and a migration would often have removed it in time.
- Only for jobs with at most a quarter of the largest job's rate, and only if they are at most a quarter of all writes. Jobs, not files, because a checkpoint may have a file for each rank.
- Only after the cleaner was needed for a zone of the log that was at most half live. A fuller one, or four laps of the log without a victim, end it.
  Until then the oldest writes just leave memory, so a log that never needs cleaning pays nothing.

The open zones are limited by the free space, and are closed before a write is refused.
A planted omission of the move's flush passed the model test and the random power losses. A test that cuts the power after each write of a move finds it.

## Flash

A checkpoint of 400 MiB/s migrated for 30 s through the 512 MiB drives of `lab-sustained.toml`, which wrapped four times. The drives wrote 1.064 bytes for each byte,
and 1.078 beside that workload's long-lived writer of 3 MiB/s. A write of 64 KiB that commits alone is padded to 68 KiB, which explains 1.063. So flash needs no separation.

## What did not help

| Tried, on 2 servers | Against 312 or 323 |
| --- | --- |
| Runs of 2, 6 or 8 MiB in place of 4 | Within 2%. Longer runs keep more zones of the log from being freed |
| Free the zones that hold only index pages ahead of need | 15% fewer checkpoints, and no gain |
| Jobs take the highest free zone, and the log the lowest | 82% of the log's zone changes still seek, against 89% |
| The log takes the longest run of free zones, chosen anew at each checkpoint | 64% seek, for no measurable gain |

## Not solved

- Jobs of similar rates still share zones. Their turns are long, so the cleaner reads them in runs.
- Lifetimes within one job are not separated: a checkpoint's own log lines are cleaned as before, unless another job writes them.
- A disk knows its seek time only after its first seek, and a restart empties the memory. The zones written meanwhile are cleaned as before.

# Read-ahead and the read cache

## Problem

320 ranks that read a checkpoint back have 2.5 MiB in flight on each disk. The pieces lie in the log in only
roughly their file order, each disk should read only half of them, and at any moment all ranks are in the
half of one replica. With an elevator and no read-ahead we measured 38.5% of the limit.

Unless marked as real, figures are single runs of `engine_benchmark` (see [aioli.md](aioli.md)) with 16
disks and a file written by 500 ranks that pause for 5 ms on average.

## Design

- **Detection.** A disk sees every eighth stripe unit, out of order, from hundreds of processes, so neither
  "the next offset" nor a stride for each client works. Each read is extended, through the index, to the next
  offset that this disk would serve, also in the file's next object. Touching ranges of one job and file
  merge. Three merged requests are a stream. One file can have many streams.
- **Window.** What the stream reads in 0.4 s (1 s in the tables below; `restart-read` is the same with both), at least 2 MiB, at most twice what it has read so far, at most 32 KiB times the square of its request count, and at
  most an equal part of 56 MiB. Read-ahead is charged when it is read, so a fixed large window would spend
  many seconds of a light job's share before delivering anything.
- **Order.** Read-ahead and requests share one circular elevator for each job.
- **Cache.** Keyed by disk address, so an overwrite cannot make it stale. Prefetched data is pinned until it
  is requested. Chunks of up to 32 KiB have their own LRU list.

| Readers | Without read-ahead | With |
| --- | --- | --- |
| 320, interleaved, 128 KiB | 38.5% | 86.9% |
| 320, interleaved, 47,008 bytes | | 85.5% |
| 64, interleaved, 4 MiB | | 87.8% |
| 1, 1 MiB | 5.7% | 70.8% |
| 16, each in its own part of the file | 7.9% | 49.3% |
| 320, each in its own part of the file | 9.7% | 30.8% |

The last row is bound by memory: 56 MiB over hundreds of streams is a few pieces for each seek.

## Replica runs

Each replica streams alternate runs of the file. A run must be long against the disorder of the log, and
short enough for the idle replica to prefetch all of its next run.

| Run, for each disk | 2 MiB | 4 MiB | 8 MiB | 16 MiB | 32 MiB | 128 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Read back | 68.0% | 79.3% | 86.9% | 90.1% | 89.3% | 45.5% |

A run is half a segment, because only then does each disk get half of every segment whoever its partner is.

## Drift is the limit

Serving the lowest offset first lets a lagging rank catch up only while its pause plus a commit is shorter
than the mean cycle, 31 ms here. Beyond that the ranks drift without bound, both replicas' runs mix in the
log, and each disk passes over the other's half.

| Writers' mean pause | 8 MiB runs | 16 MiB runs | 32 MiB runs |
| --- | --- | --- | --- |
| 5 ms | 86.9% | 91.5% | 91.9% |
| 10 ms | 64.9% | 76.5% | 83.2% |
| 15 ms | | 49.7% | 59.3% |
| 20 ms | 40.8% | 41.6% | 41.6% |

Only rewriting the data in file order would repair the last two rows. We have not built that. Runs were later
redefined by log position, which did repair most of it: see [replica-runs.md](replica-runs.md).

## Cache hits are not free

In the first real run of `main-job.toml`, the 2 GiB file of `postprocess` fitted in the 64 caches, and the job got
four times its share; a limit would not have applied either. A hit now waits for its job's turn and is charged,
unless read-ahead has paid for it, and it takes no device time. Chunks over 32 KiB also leave the cache 0.5 to 1 s
after their last use, since a job that reads from memory is served at once whenever the others pause. The price is
that a second pass over a large file comes from disk.

A job that shares the disk reads ahead only if its window holds four requests. For `postprocess`, with 1 MiB
requests and 3 MiB/s on each disk, about a third of the read-ahead after the first second was abandoned because its ranks drift apart.

## What failed

- The elevator first jumped to its oldest chunk every 250 ms. A refill often adds chunks just behind the
  head, and the jump skipped the younger ones among them: requests waited for up to 1 s and the read gave
  82.9%. Restarting the sweep from its lowest address gave 86%, with a p99 of 71 to 83 ms for any threshold from 30
  to 250 ms. A laggard ahead of the head could then still wait 1 s while a new pass began, so there is a forward
  jump as well.
- Read-ahead first evicted anything unpinned, so one stream emptied the list of small blocks. It now leaves
  them an eighth of the cache.

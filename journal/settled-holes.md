# Readers that follow a writer, and writes that nobody announces

docs/caching.md describes the result. The fourth audit left three findings open.

## Zeros inside a write in flight

A reader that found a zero byte past its settled size asked the leader to drain the writers. It gave up if that or its size query stalled for 5 s, did not ask with more than
two writers, and the leader gave up on a silent writer after 2.64 s. The timeout existed because the reader could not tell a stored zero from a
hole, and reads of stored data must continue without a leader.

| Step | Effect |
| --- | --- |
| Read replies name their last hole | Only holes wait, so the timeout could go |
| The leader tracks writable handles, and readers share paced rounds | No limit on writers, and a writer without leases is not forgotten |
| A round has a ticket, and its notice has no timeout | Before, each retry waited for newer writes, so a deep write-behind queue could starve a reader |
| Writes carry the lowest offset in flight | Most holes need no round: a paused writer no longer delays the holes before its last write |
| `fsync` reports no size while later writes are in flight | That size covered their gaps, and the next open took it as settled |

### The 3 s bound

A paused or dead lease holder should delay others by at most 3 s. One case misses that: a hole above the highest settled prefix, in a file that has a
silent writer. The reader waits for the session, 20 s.

| Option for that case | Why not |
| --- | --- |
| Return zeros after 3 s | That is the bug: the paused writer resumes and fills the hole |
| Cut the size at the hole | Acknowledged data can lie beyond it, from a concurrent write of the same client or from another client, and promise 2 covers that. `stat` has also shown the larger size already |
| Make pieces visible only in order | A second round trip for each extending write, which is the main job |
| Store the prefix in the log | It would spare the wait after a failover, but not inside a torn write. Not built |
| Take a closed connection for death | It would shorten the wait after `SIGKILL`, but not after a pause or a power loss. Not built |

The simulator's clients write concurrently at random offsets and its servers restart, so it meets this case. Its check of 4 s in a healthy cluster
failed for 3 of 200 seeds before writes carried the prefix, and for 22 of 2,000 after. It now allows the session timeout for a read that returns a hole
of a file that a dead client had opened. With that, 2,500 seeds pass.

### Mistake

I took the inode's count of writers to be exact, and 4 of 200 seeds hung. The close of an abandoned open could overtake a delayed attempt of that
open, which left a handle that no client knew of. Such a close now waits until the open can no longer execute. A round also stops waiting for a client
that renews its session for 3 minutes without registering.

## Pieces that land after the last announcement

| Option | Outcome |
| --- | --- |
| Finish a killed process's write in the background | It could land after a later truncation by another client. Kept for 3 s, while the process still exists |
| Fence the file with a new generation | Exact, but it visits every object: about 40,000 segments for a checkpoint, for each killed rank |
| Fence the client on every shard | Exact, but a paused client must be let in again, and the fence must outlast failovers. Not built |
| The leader sends the missing notices, and mounts cache no data meanwhile | Chosen. `read` is always current. The end after 2 minutes is an assumption about TCP and disks, not a proof |

## The slow read of a sparse file

The record said "read", but the workload picks one of eight read paths. These are all reads of over 20 MB through a mount in seeds 202 and 206,
run side by side for 100 s with pauses and kills on an 8-core virtual machine:

| Path | Seconds |
| --- | --- |
| `pread`, `lseek`, AIO, io_uring | 0.1 to 1.9 |
| `mmap`, `sendfile`, `splice` | 1.6 to 6.4 |
| `copy_file_range` | 4.8, 12.7, 18.2, 18.8 |

The mount did not implement `copy_file_range`, so the kernel made 200 page reads and 400 durable writes in series, each behind the queues of the load. Holes
added a size query and a second read to each page read; a known settled size now spares both. The page paths still read 128 KiB at a time
while the file has a writer.

The kernel ignores sizes from the mount during an offloaded copy, and afterwards discards the range's pages even if they are dirty. So the mount
refuses the offload unless the destination has one handle and no pages, and ends it early when anything waits.

On the idle virtual machine with five modelled disks, copying such a file and reading the copy took 1.55 to 1.72 s before and 0.34 to 0.42 s after, in three alternating runs.

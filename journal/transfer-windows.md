# Windows for migration, repair and backfill

**Problem.** A worker sent two whole batches at once, against a timeout of 4 s, so on a slow link [a segment never finished](bugs/hang607-migration-on-slow-links.md).
Chunk repair requested 16 pieces from each source, and a backfill 16 MiB for each disk, whatever the link.

**Choice.** All use `TransferWindow`. A worker has one for its reads and one for its uploads, and each disk has one for its repairs and backfills. It measures the *transit time*:
a request's latency, less the time in the server that its reply states. It aims at a queue of 40 ms, and is at least one piece.

| Decision | Instead of | Why |
| --- | --- | --- |
| The transit time sets the window | The latency, or a rate times a fixed time | A hard disk needs a long queue, and a link does not |
| The base time is measured only at the smallest window, and is at most 100 ms | A minimum over time | That minimum would come to include the window's own queue. Without a base, a queue of others would keep the window minimal |
| The flow with the fewest bytes in flight goes first, and may start one transfer after a stall | One queue | A paused disk, or a job with a small share, would hold the whole window |
| A late piece waits for the window again, with twice the timeout, while its disk answers on the control lane | Four tries | The upload ends only if its disk is down or does not answer, or has answered no piece through timeouts of 4, 8, 16 and 32 s |
| Waiting uploads are renewed every 15 s | | A disk forgets an upload after 60 s |
| Fetches of merges and of damaged blocks have no window | | Clients wait for them |

## Measurements

`BackgroundLinkTest`, in virtual time: seven servers with 4+2. The comparison is the same code with a window of 1 GiB, so it shows the window's own gain. The queue is a piece's mean wait behind others.

| Transfer | Mbit/s | Without: time, MiB, queue | With: time, MiB, queue |
| --- | --- | --- | --- |
| Uploads of 256 MiB of data | 10 | Not done in 664 s, 1,416, 316 s | 254 s, 403, 144 ms |
| | 100 | 41.4 s, 558, 7.8 s | 31.8 s, 396, 97 ms |
| | 1,000 | 11.0 s, 409, 602 ms | 10.6 s, 396, 31 ms |
| Its reads | 10 | 1,037, 53 s | 263, 593 ms |
| | 100 | 256, 224 ms | 256, 110 ms |
| | 1,000 | 270, 47 ms | 256, 17 ms |
| Chunk repair | 20 | 73 s, 259, 2.0 s | 55 s, 256, 16 ms |
| | 1,000 | 2.1 s, 256, 17 ms | 1.7 s, 256, 15 ms |
| Backfill | 20 | 31.3 s, 146, 5.5 s | 31.9 s, 146, 11 ms |
| | 400 | 1.6 s, 146, 246 ms | 1.6 s, 146, 20 ms |

Migration's times include up to 10 s before it starts. A piece takes 84 ms at 100 Mbit/s, so the queue cannot be tens of milliseconds there.

`fairfs migrate` on real processes with `tc tbf`, at a load average of 60 to 100. Single runs, except for unlimited links:

| Link, and MiB | Before | After |
| --- | --- | --- |
| Unlimited, 400 | 0.96 to 1.32 s | 0.88 to 1.09 s |
| 1,000 Mbit/s, 400 | 2.5 s | 2.9 s |
| 300 Mbit/s, 300 | 8.1 s | 8.3 s |
| 30 Mbit/s, 64 | 1 MiB in 70 s | 39 s (*) |

| Unlimited links, in virtual time | Before | After |
| --- | --- | --- |
| `lab-sustained`, 20 s | 1,635 MiB/s | 1,615 MiB/s (*) |
| `chunk_repair_model`, 2 chunks, 9 MiB/s of load | 2.09 s | 2.09 s (*) |
| `repair_model 16 8192 30 4` | 5.4 s | 5.6 s |

(*) Before the last two corrections below.

## What failed

- **Pieces for the worker's own server went through the window.** Sixteen replies without any transit time opened it wide, and the queue at 10 Mbit/s was 8.9 s. They now bypass it.
- **A late piece was repeated while it kept its part of the window.** On a link that had become much slower, the repeats never let it recover.
- **A gain that ignored the time in the server** oscillated with servers of 150 ms, and lost 6% of the link.
- **One upload flow for each job** sent to one disk at a time. It took 9.2 and 9.3 s at 300 Mbit/s, probably because workers met at one receiver.

**What remains.** The disks of a server do not share a window, so 24 that all repair have at least 24 MiB in flight.

## Three workers on 64 servers

At full size, three attempts moved 140 MiB/s while 79 GiB waited. This follows from the sizes, and was calculated, not run again. With 1,664 disks, segments end at 1 MiB, 64 MiB, 2 GiB and 32 GiB, and later ones have
64 GiB. One worker takes a segment. Each checkpoint of 32,000 MiB had 94% of its bytes in one, so two checkpoints and the input of 8 GiB made three long attempts. A worker receives its data and sends 1.25 times as much,
so 47 MiB/s are 105 MiB/s of traffic, where plain TCP wrote 97 MiB/s for each server.

The cause is the small files, and a checkpoint of 40 TB has 580 segments. [Segments now follow the size of the flash pool](segment-size.md).

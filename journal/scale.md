# What broke only at scale

The figures are in [docs/scaling.md](../docs/scaling.md).

- **Clients polled the leader whenever they were backlogged.** A client cannot tell a queue from a dead server, so
  it asked for the cluster map eight times a second while any request was older than 300 ms. With 4,000 nodes that is
  33,000 requests a second by arithmetic, for as long as the checkpoint lasts. Clients now ask the members of the slow
  group, and the leader once a second. Not measured alone.
- **The first 64-machine run** gave the checkpoint 90% of its limit, but a p99 of 383 ms for the reads pinned to three
  servers and a slowest request of 4.0 s. The slow reads came after each file rotation. With preemption for jobs far
  below their share ([anticipation.md](anticipation.md)) those figures are 25 ms and 1.6 s, and the streaming reader's
  share fell from 0.88 to 0.67.
- **A swapped disk looked healthy** until its heartbeat timed out, so a script that waited for health wiped the next
  disk too early and lost everything. A new disk in a slot now expires the old one at once.
- **Wrong guess:** 4,000 clients on one thread never recovered from a restart, which looked like a reconnection storm in
  the servers. The profile showed the one client thread saturated by 4,000 deadline timers of 20 ms. On 16 processes
  they recover.
- **Wrong guess:** the first model of 1,000 servers scaled the checkpoint's pace by servers, not disks, which asked
  1 GB/s of each disk and put the leader at 26% with only 250 servers.

## Ranks queue at a slow or failed disk

On 64 machines, writes took 12.4 s with one disk four times slower, and 5.6 to 7.6 s after a power loss, a partition or
the loss of a server. **Wrong guess:** that the layouts allocated before the fault explain all of it. Printing each new
layout in `workload_model` showed two more causes:

- The plan learned the slow disk's bandwidth within a second, and then gave it exactly as much as it could write. So its
  backlog of 3 s never drained, while the ranks that were not stuck ran ahead and allocated more layouts that name it.
- A dead disk kept its full weight for the 1.4 s until it was marked as down, which was two segments.

`workload_model` on `scaled_workload.py 32` with `round_trip_ms=3`, 14 s, a fault after 3 s, three seeds. Cells are the
slowest checkpoint write and the checkpoint's MiB/s, which is 303 without a fault.

| Change | One disk four times slower | One server lost |
| --- | --- | --- |
| None | 14.5-18.5 s, 223-285 | 2.4-4.0 s, 251-261 |
| A: less weight where the job's backlog is over 0.25 s and twice its mean | 7.9-10.7 s, 291-295 | 2.2-2.8 s, 261-270 |
| The same from 0.4 s | 7.3-11.9 s, 292-294 | 2.4-3.1 s, 260-270 |
| B: no weight for a disk whose heartbeat is 0.6 s old | as without | 2.3-2.6 s, 255-266 |
| C: allocate one stride or 32 MiB ahead, not two strides or half a segment | 12.7-18.9 s, 169-249 | 2.7-3.8 s, 245-255 |
| A and B | 7.9-10.7 s, 291-295 | 2.4-2.8 s, 263-273 |
| **A, B and C** | 7.5-9.2 s, 285-294 | 2.3-2.7 s, 269-275 |
| The same with segments of 4 MiB for each pair, not 16 | 4.9-5.6 s, 296-298 | 2.1-2.9 s, 274-275 |

Without faults the chosen row changed the checkpoint from 303 to 305 MiB/s, and left `main-job-small` unchanged. On that
workload's 128 MiB/s disks, a slow disk delays writes by only 0.9 s either way, and the checkpoint rises from 281-302 to
320-327 MiB/s.

**Not adopted: segments sized in time**, which the last row stands for. Only disks under about 90 MiB/s would get shorter
ones. A file's segment size is fixed when it is created, and a fast disk that has seen only small writes also reports a
low bandwidth, so a large file could get segments that last milliseconds.

**Not built: redirecting unwritten stripe units** of an allocated segment. Readers with the old layout must find the data,
so the old group would have to commit a forwarding record, on the very disk that is slow or dead.

**Not built: steering small reads away from a slow disk.** A client of an analysis job reads a given disk about twice a
minute, which is too rarely to learn from. The cluster map would have to carry the mark.

## Read latency on separate machines

The first runs had a p99 of 27 to 96 ms. **Wrong guess:** that slices or read-ahead, sized in bytes, take too long on
24 MiB/s disks. The model with those disks and a 3 ms round trip gives 15 to 16 ms at every size, and no growth over 120 s.
So we ran a plain TCP request with a 4 KiB reply beside the workload, on 16 servers and 4 client machines:

| Client machine | CPU time stolen by its hypervisor | TCP round trip, p50 and p99 | Read p99 |
| --- | --- | --- | --- |
| Three of them | 0.1-2% | 2.2-2.3 and 6.4-7.5 ms | 23-24 ms |
| The fourth | 13% | 8.3 and 58 ms | 124 ms |

Each job has processes on every client machine, so the worst machine sets every job's p99.

**Second wrong guess:** that this was the whole cause. With 64 servers, even the client machines whose TCP p99 was 10 ms
had a read p90 of 22 ms, against 14 ms with 16 servers. Each job's client there makes about 60 reads in a run, so most reads
were the first to their server and waited for TCP and the authentication handshake. The model has no connections and could
not show that. A client now connects when it opens a file that has a full stripe. On the same 80 machines the p99 of all
reads fell from 44 to 29 ms.

The streaming reader's share of 0.67-0.71 did reproduce in the model (0.66-0.77). The rework of the fair queue's
accounting ([dmclock.md](dmclock.md)) raised it to 0.82-0.89 there.

## The leader at the lab's size

The model put the leader at 20-24% of a core without sockets. With real sockets, etcd and RocksDB, 1,536 disks and 4,000
clients on separate machines, its thread was 48-56% busy, even after the first two changes below. Of that, 44% was the
kernel, for about 11,000 requests a second, and 10% was the load plan. Cheaper requests could not be enough.

| Change | Effect |
| --- | --- |
| The codec sizes its output and then copies, in place of one `append` for each field; hash tables for disk reports | 35% to 25% in the model, whose readers now span all disks. The first run was shorter and under `perf`. |
| A client computes stripe cycle entries on demand | Building the cycles, of 25,000 entries or more, was 46% of the model's whole CPU time. The mapping is unchanged. |
| Segments of up to 64 MiB for each pair above 512 disks | 7,800 to 1,900 layout requests a second, by arithmetic |
| Keep-alives every 4 s, not 2 s | 2,000 to 1,000 requests a second |
| A plan's lifetime counts disks, because the solver's `exp` and `log` calls are for each disk | Not measured alone |

Allocating several short segments in one request would expose as much data to a failing disk, would not reduce the bytes, and
needs more code, so we did not build it.

After all of these, and with the leader's sockets moved to a second thread, the same test gave 14-15% and 16-17% for the two
threads. The two runs were on different virtual machines, and we did not measure the last three changes separately.

## Not solved in release 0.1.0

- One disk of 24 MiB/s that becomes four times slower still delays writes by 11.7 s on 64 machines (10.6 s in the model
  of that size), so the gain in the 32-server model did not carry over to the slowest write there.
- The checkpoint dips for seconds, several times, after a server is destroyed, and the streaming reader's share falls to 0.70.
  The summary shows writers waiting for older files, so ranks that the fault delayed probably hold up the file rotation.
- Writes took up to 5.4 s once without a fault, on machines that were not selected for low steal time. No disk was marked as
  down and no small read of that period took over 64 ms.

## Release 0.1.0 on separate machines

The machines had the sizes and roles in [the earlier measurements](earlier-measurements.md#separate-machines-before-release-020).

The machines share their hosts with others, their processors differ by up to a factor of 2, and their traffic passes
through tunnels. We used the 80 of 116 that lost the least CPU time to the hypervisor in a 10 s test beforehand. Beside the
workload, a plain TCP round trip took about 3 ms, with a p99 of 7 to 29 ms depending on the client machine.

![Checkpoint bandwidth, read latency and the worst share for 8 to 64 servers](scaling-0.1.0.png)

Cells give two runs of 30 s; the curves show the first. Targets are in parentheses, and misses are bold. The latency target is
15 ms plus two round trips. No request failed, and no checkpoint write took over 1.0 s.

| Servers | Checkpoint processes | Checkpoint, MiB/s | Of its limit (80%) | p99 of all small reads, ms (21) | p99 of the worst job, ms (21) | Worst share in 10 s (0.8) |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 250 | 77, 76 | 95%, 92% | 20.3, **21.7** | **25, 26** | **0.73**, 0.82 |
| 16 | 500 | 152, 153 | 93%, 93% | 20.1, 20.0 | **25, 22** | 0.88, 0.88 |
| 32 | 1,000 | 302, 304 | 92%, 93% | **25.4, 21.9** | **28, 27** | 0.83, 0.82 |
| 64 | 2,000 | 604, 605 | 92%, 92% | **27.0, 22.2** | **37, 27** | **0.799**, 0.82 |

- 64 servers give 99% of eight times what 8 give (target 90%).
- The streaming reader of weight 1 gets the least: 82 to 89% of its limit over a whole run.
- On 80 machines taken without that selection, 64 servers gave 591 MiB/s, a p99 of **29 ms** and a share of 0.83. In one
  episode of that run, writes took up to **5.4 s** although no fault was injected; the cause is not known.
- With the model off and 8 disks capped at 24 MiB/s by the hypervisor, the checkpoint got 83 MiB/s and the worst share
  was 0.92. That cap has no seeks and stalls for about 100 ms at a time, so it says nothing about latency.

### Under faults

One run of 150 s on 64 servers, with each condition in turn for 20 s (the slow disk for 30 s). None of its 1.47 million
requests failed or returned wrong data. The limit is that of a healthy cluster.

| Condition | Checkpoint, of its limit (80%) | Slowest checkpoint write | p99 of all small reads (21 ms) | Worst share (0.8) |
| --- | --- | --- | --- | --- |
| None | 92% | 0.8 s | **22 ms** | 0.83 |
| 5 ms added to every round trip | 94% | 0.8 s | 29 ms (31) | 0.90 |
| 1% packet loss on three servers | 94% | 0.9 s | **23 ms** | 0.91 |
| One disk four times slower for 25 s | 88% | 11.7 s | **30 ms** | 0.81 |
| Power loss of a server, back after 5 s | 86% | 3.2 s | **23 ms** | **0.70** |
| A server cut off for 5 s | 80% | 3.0 s | **28 ms** | 0.88 |
| A server destroyed | **79%** | 4.0 s | **306 ms** | **0.70** |

## With moves and leases, on machines that were not selected

Runs of 30 s on 64 servers that the manual leaves out because later code replaced them:

| Commit | Run | Checkpoint, MiB/s | Slowest write, s | p99 of small reads, ms | Worst share | Slowest streaming read, s |
| --- | --- | --- | --- | --- | --- | --- |
| `2d2d7a4` | Library | 614 | 1.1 | 26.4 | 0.95 | 1.3 |
| `2d2d7a4` | Segmented | 560 | 10.9 | 36.0 | 0.96 | 3.7 |
| `2d2d7a4` | Mounts | 620 | 0.7 | 26.7 | 0.73 | 12.8 |
| `88d8ddd` | Mounts | 615 | 1.1 | 29.4 | 0.70 | 13.4 |

**Fixed: read-ahead on mounts.** After `a7cf1f0` limited it to 0.5 s of the reader's rate, the slowest streaming read took 1.7 s
and the worst share was 0.97.

### Not solved

- **The segmented checkpoint stalls in its first 14 s.** The wait is in the clients: 39,275 retries, against 793 when interleaved, and 105 moves.
  `workload_model` (64 servers, `round_trip_ms=3`, late timers, 14 s) reproduces it. Its slowest writes take 3.7 and 4.1 s with regions of 3 MiB, and
  0.8 and 1.0 s with 12 MiB (`job.0.file_size=24000MiB`, 87-88% of the limit). That fits the rule that gaps under two stripes cannot move,
  here off the servers of `stations`.
- **Stalls begin after two to three minutes at peak** and continue into the next run on that cluster. They come in bursts of about 2 s, with nothing in the logs.
  Steal time did not coincide with them, the machines' own disks were never 75% busy in the 100 s that we sampled, and the cleaner had little to do on disks that were 13% full.
  **Wrong guess:** waits for metadata, because the leader rose from 16% to 26% of a core. One small-read job had 108 retries and 16.1 s of wait in the
  client, which is 149 ms each, the admission controller's longest retry delay. So single disks probably fill their queues and then defer even a light job's
  4 KiB reads, which are hedged only after 2 s. Why they fill is not known.
- **Requests wait until a narrow job ends.** The streaming reader's ranks block one by one, probably on data with both copies on the narrow job's servers.
  In one of three runs, 618 checkpoint writes also waited for over 10 s, and the file rotation then held the checkpoint at 45 MiB/s.
- **The run on 200 one-core servers gave no result.** `bench prepare` failed after 74 s with "timed out with unknown outcome", because one server did not
  reply to that client. The metadata leader logged no disk as down. The network sets up links on demand at that size, but we did not establish the cause or repeat the run.

## The decline after two minutes does not appear on one machine

The same scaled workload, with 64 servers on one 32-core machine, disks in memory and commit 651a974, ran for 170 s at 94.8% of its limit with 17 moves.
Every 20 s window had 610 to 626 MiB/s, no write over 0.7 s and a read p99 of 12 to 13 ms. So the decline needs something that only the separate
machines had: their disk files, their network or their steal time. That is one run, and it does not show which.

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

## Not solved

- One disk of 24 MiB/s that becomes four times slower still delays writes by 11.7 s on 64 machines (10.6 s in the model
  of that size), so the gain in the 32-server model did not carry over to the slowest write there.
- The checkpoint dips for seconds, several times, after a server is destroyed, and the streaming reader's share falls to 0.70.
  The summary shows writers waiting for older files, so ranks that the fault delayed probably hold up the file rotation.
- Writes took up to 5.4 s once without a fault, on machines that were not selected for low steal time. No disk was marked as
  down and no small read of that period took over 64 ms.

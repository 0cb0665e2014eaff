# I/O threads for clients, mounts and servers

## Problem

`lab-burst` needs 127,000 replicated 64 KiB writes a second from four clients. One client thread made 31,000 at most, and a mount's
thread 17,000, because each also ran the sockets, the checksums and every copy.

Unless a table says otherwise, the figures are single runs on a 32-core virtual machine (Linux 7.3, Emerald Rapids) that was
compiling at a load average of 100 to 190. The measured processes ran under `SCHED_RR`, because a loop that yields its core to a compiler
waits for milliseconds. So they are only indications.

## Roofline

| Cost for 64 KiB | us |
| --- | --- |
| One pass (checksum, copy or fill) over bytes in the core's own cache | 1.5 to 3 |
| The same pass over bytes that another core has used last | 6 to 8 |
| `writev` to a loopback socket: clearing new pages, the copy, and the receiver's protocol work | 19 |
| `recvmsg` and a small reply | 21 |
| The read of a write request from `/dev/fuse` | 12 |

So a replicated write costs at least 80 us in sockets when every hop changes cores, which is 1.3 s for each GiB. `fairfs bench run --relay` measures that floor
with the job's message sizes and concurrency: 32 streams gave 13,100 MiB/s and 1.66 s for each GiB. The relay neither generates, checksums nor stores its bytes,
which are five more passes, and each of its streams has one buffer that stays in the caches.

A mount whose only thread does everything is limited to about 55 us for each 64 KiB, or 1.1 GiB/s. Its state alone takes about 12 us.

## The transport

| Option | Result |
| --- | --- |
| Several threads that each run the whole client under one lock | Not built then; [later adopted](client-data-path.md) for the library. It saves the hand-overs, but moves the state between caches, and completions change threads |
| Workers that only call `sendmsg` for the loop's connections | Not built. Reads need a second mechanism, and the loop keeps every `recvmsg` |
| Each I/O thread has its own connections, and a call is handed over whole (kept) | One client, 32 blocking writers of 64 KiB, 10 servers: 1,945 MiB/s before, 3,522 after |
| An incoming connection moves to an I/O thread and back, with its partial frames (kept) | A server cannot choose its connections, and must not pay a hand-over when idle |

A hand-over costs a wake-up, and one slow pass over the payload. So a transport uses no thread until its loop has been 70% busy for 20 ms, and then
adds one whenever they are 70% busy on average. An idle write is unchanged, and clients of hard disks open no further connections. A loop that is awake is no longer
sent an `eventfd` write for a posted task.

`CallHooks` run the work on a payload on the socket's thread: the checksums and encoding of a write, and the checksum of a read with its copy to the caller.
The simulator's transport runs the same hooks inline. The contract stays as it was:

- `may_write` is still checked on the state thread, when the request joins a queue. The write's age counts from then.
- `DetachPayloads` waits for each I/O thread that has a payload. That happens only when an attempt is abandoned.
- A read's destination is revoked under a mutex before its callback, so an abandoned attempt cannot write to it.
- Each thread's own connection decides between `kUnavailable` and `kOutcomeUnknown`.

## The mount

32 processes with a file each, 10 servers with sparse files on tmpfs, in MiB/s:

| Requests | Before | With the threads |
| --- | --- | --- |
| Writes of 1 MiB | 1,017 and 1,117 | 4,076 to 4,659 (four runs) |
| Writes of 64 KiB | 1,115 | 1,863 |
| Reads of 1 MiB | 1,001 | 7,562 and 8,376 |
| Reads of 64 KiB | not comparable | 4,787 |
| Reads of 4 MiB | 873 | 3,839, and 8,056 without joining the chunks |

- **A write keeps the buffer that it was read into.** The kernel wants room for 32 MiB, so smaller writes were copied, which took 9% of the thread.
  `readv` now fills a buffer of the last write's size first.
- **Large writes are read by four threads, as a fork and join.** Free-running readers were rejected: closes, locks and drops of pages rely on the
  kernel's order, and on an empty device meaning that no request is under way. After a join both hold, once the batch is sorted by the kernel's request numbers.
- **Only replies to direct reads leave the thread.** They put nothing in the kernel's caches, so their order against invalidations is free, with one exception:
  the caller's buffer may be a mapping of this mount. So they stay on the thread while any such page exists. A restart waits for them.
- **A read that spans cached chunks is not joined.** That copy was the limit for reads of 4 MiB.

## Writes under a lock

A write of a user who holds a lock asked the primary for a version first. Any version that precedes the loss of the lock is a safe limit, and so is
the lowest, which means that the range must be empty. A write past the data that the client knows of now sends that at once. If it is refused, it and later writes below that offset ask first.

| Median of 4 KiB writes through a mount, us | No lock | New data under a lock | An overwrite under a lock |
| --- | --- | --- | --- |
| Before | 121 | 175 | 161 |
| After | 105 | 114 | 147 |

Overwrites keep the round trip. A version in each write's reply could remove it for a lone writer, but several writers of one range would then send their payloads twice.

## The main job through a mount

A quarter of `main-job` (500 ranks, one mount, 16 disks) got 615 MiB/s before, with the mount's thread saturated. With the threads it got 737, 737 and 732,
against 769 through the library. One more run got 454, with a stall of 4 s whose cause is unknown. The loss of 9.8% that [page leases](page-leases.md) brought was not
traced: the profile shows a saturated thread, but their only visible cost was a linear search of the running writes (1.3%), which is gone.

## MPI programs on flash

One run of `tools/mpi_benchmark.py --flash --fields 4` at normal scheduling on the busy machine. All rows miss their targets, and none was profiled.

| Row | Write, MiB/s | Of tmpfs | Restart, MiB/s | Of tmpfs |
| --- | --- | --- | --- | --- |
| `mpi-io-1` | 396 | 36% | 498 | 41% |
| `mpi-io-8` | 369 | 54% | 581 | 28% |
| `pnetcdf-8` | 346 | 47% | 431 | 22% |
| `hdf5-8` | 399 | 58% | 544 | 31% |
| `pieces` | 160 | 16% | 690 | 4% |
| `rows` | 55 | 5% | | |

## Fewer wake-ups: no measurable gain

`experiments/deferred-wake-ups.patch` has the options. The load is `lab-burst`'s checkpoint alone for 4 s, with smaller disks and files, on an otherwise idle 32-core AMD EPYC
virtual machine. Its cores waited 144 to 216 s for the host in each round of 110 s, which hides any difference.

| Option | MiB/s in three rounds | CPU s for each GiB |
| --- | --- | --- |
| None (kept) | 858, 3,070, 3,040 | 7.6 to 11.6 |
| Wake other loops at the end of the turn | 1,530, 2,329, 1,256 | 8.4 to 10.6 |
| Poll for 50 us after work | 2,368, 2,497, 2,403 | 8.3 to 8.6 |
| Poll for 200 us | 2,872, 3,305, 2,031 | 8.0 to 9.3 |
| Both, with 50 us | 3,122, 2,564, 2,055 | 7.8 to 8.8 |
| Poll for 100 us, and add threads at 88% load | 2,898, 2,751, 2,984 | 7.8 to 7.9 |
| None, through four mounts | 1,839, 1,394, 1,964 | 11.3 to 12.4 |
| Poll for 100 us, through four mounts | 1,434, 1,654, 1,021 | 12.0 to 13.2 |
| The relay | 3,775, 7,966, 6,677 | 2.2 to 2.7 |

On the Intel machine one run with no option gave 6,169 MiB/s and 4.51 s for each GiB, beside a relay of 10,736 MiB/s and 1.74 s.

## What failed or was left

- **Sending without a copy.** `vmsplice` and `splice` cut a hop from 45 to 38 us of CPU time. But the socket then refers to the pages until the peer has read them, and
  nothing revokes that. After a timeout, the caller's reused memory would be sent, with only the checksum to refuse it.
- **CUBIC in place of BBR** saved 1 to 2 us of those 45, so sockets keep the system's choice.
- **Wider vectors for the benchmark's data** cannot help once an I/O thread sends it: the fill then takes 7 us, waiting for cache lines of the other core.

# The client's data path

## Problem

One process must move 3 GB/s, an application must see a failure only as a delay, and a buffer must be free as soon as
its operation completes, also after a timeout.

## Decisions

None of the rejected options below was built, so there are no numbers for them.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Releasing a write's buffer | The socket reads the caller's memory. When an attempt is abandoned, `Transport::DetachPayloads` copies what is unsent | Copying every write costs a pass over the data. Waiting for the transport to drop the buffer makes a paused server cost the 4 s attempt timeout |
| Detecting a failure | Poll the cluster map while a request is older than 300 ms, and resend when its epoch changes | A healthy request may queue for 2 s, so no timeout can meet a 3 s stall |
| Deadlines | One scan every 20 ms, which also notices cancellation | A timer for each request, nearly all of which would be cancelled |
| Threads | A whole core for each thread; a handle stays on its thread | Locks in the core would keep it out of the simulator. The price is that one handle is limited to one thread |
| A retry after a truncation moved the segment | `kOutcomeUnknown` | Only the first group knows the request id, so a resend could apply the write twice |

## Measurements

`client_benchmark THREAD_COUNT QUEUE_DEPTH 1024 3072` (1 MiB requests, 3 GiB), 12 storage servers with unthrottled,
preallocated disks in tmpfs, loopback, checksums and two copies, on a shared 32-core machine with a load average near 26.
Three alternating runs:

| Threads, queue depth | Write GB/s | Read GB/s | Client cores while writing |
| --- | --- | --- | --- |
| 4, 64 | 4.90, 4.38, 4.78 | 6.94, 10.13, 10.64 | 2.1 to 2.5 |
| 1, 32 | 1.86, 1.85, 2.09 | 3.90, 3.32, 2.56 | 0.99 |

One thread is bound by its core at about 2 GB/s of writes, so 3 GB/s needs at least two handles. `put` and `get` open
four. That core has not been profiled.

An earlier single run with 8 servers and a load average near 49 gave 2.5 to 2.7 GB/s of writes with 4 threads. In that
run a 2 GiB file took 1.1 s to put and 1.5 s to get, and `/usr/include` (27,460 entries, 335 MiB) took 5.7 s to put,
3.0 s to get and 2.3 s to remove.

## Mistakes

- A read whose parts saw different sizes could return a length that the file never had. The simulator found it, and such
  a read is now repeated.
- The first tests of lost acknowledgements dropped every reply. They dropped the refusal of a group that was still
  activating, so the write had never started. They now lose only a successful reply.

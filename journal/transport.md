# The event loop, the transport and disk access

## Problem

The main job makes 60,000 replicated 64 KiB writes a second. Each is two requests and two replies, and on one
machine 64 servers and the clients share 32 cores, so CPU per message limits the result.

All figures come from a 32-core virtual machine, Linux 7.3, over loopback: three alternating runs of 0.4 s
each, given as ranges. `tools/transport_benchmark_main.cc` produces the transport's.

## Asio's reactor or epoll

The first loop ran on Boost.Asio (commit 4bf135d). To share one receive buffer among all connections it used
`async_wait`, which re-arms the descriptor with `epoll_ctl` after every event, and work posted for the end of a
turn costs a further `epoll_wait`. The second loop calls epoll itself and is no longer.

| Server CPU per call, us | Asio, BBR | Asio, CUBIC | epoll, CUBIC |
| --- | --- | --- | --- |
| 4 KiB replies, 128 in flight | 3.1-3.8 | 3.8-4.9 | 3.0-3.2 |
| 4 KiB replies, 1 in flight | 50-52 | 46-53 | 41-45 |
| 64 KiB requests, 64 in flight | 15.8-18.2 | 13.9-17.0 | 14.2-14.9 |
| 64 KiB requests, 1 in flight | 58-66 | 54-59 | 56-59 |

epoll saves 10 to 25% on small messages and nothing measurable on large ones, so it stays. Asio still provides
the thread pool for name lookups and MUNGE.

Wrong guess: that BBR's pacing would be expensive on loopback. CUBIC was about 10% faster with one large call in flight
and no better otherwise, so sockets keep the system's choice.

The table's main lesson is that waking an idle process costs about 40 us of CPU on this machine, three times
the cost of receiving 64 KiB. The number of wake-ups per write matters more than copies.

## tmpfs: io_uring or a plain system call

io_uring cannot do tmpfs I/O without blocking, so it hands each request to a kernel thread: two more wake-ups.

| One at a time, us | io_uring, latency | io_uring, CPU | `pwrite`, `pread` on the loop |
| --- | --- | --- | --- |
| 256 KiB write | 135-153 | 114-127 | 52-57 |
| 4 KiB read | 78-89 | 61-66 | 1.5-1.8 |

So files on tmpfs use plain calls, and everything else uses io_uring.

## Buffer pool

Allocating, filling and releasing 32 MiB at a time, glibc returns the memory to the kernel and faults it in again.

| Per buffer, us | `aligned_alloc` | Pool |
| --- | --- | --- |
| 64 KiB | 40-45 | 3.2-3.4 |
| 1 MiB | 768-847 | 45-52 |

## Power loss for a modelled disk

Two designs avoid an extra copy; only the second was built. Holding writes in memory until the flush makes every
SIGKILL a power loss, so recovery would never see unflushed data that survived, and it moves the whole batch's
copy into the flush. Instead, a mapped side file lists the unflushed ranges, and `DropUnflushedWrites` zeroes them
after the process has died. It does not restore the earlier contents, which is harsher than a real disk.

## Replacing a silent connection

Closing a connection at the first timeout would fail every other call on it with an unknown outcome, although
the server may only be slow. The connection is retired instead: new calls use a new one, and its calls keep their
own timeouts.

## Many connections

19,500 connections (the descriptor limit was 20,000) leave the server at 27 MiB resident. Opening all of them from
one thread at once missed the 5 s connection timeout; in batches of 1,000 they took 7.5 s in all.

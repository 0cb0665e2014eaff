# The clients' data path on flash

## Problem

`lab-burst` needs 127,000 writes of 64 KiB a second from four clients, and got 50,000. Thirty-two cores leave 252 us of CPU time for each write, on the client and both servers together.
The plain relay takes 122 to 157 us of that on the EPYC machine, and fairfs took 490, of which the client had 125.

Unless a table says otherwise, figures are single runs of 4 or 5 s of the checkpoint alone, on an otherwise idle 32-core AMD EPYC virtual machine (Linux 6.18, 512 KiB of L2 cache for each core).
Its cores waited for the host for 0 to 49 s in a round of 50 s. That changed equal runs by a fifth or more, so only neighbours in one round are comparable. CPU time includes busy polling.

## Roofline

A client's work for one write, from `perf`, in us:

| Step | One thread does all | With [I/O threads](io-threads.md) of a mount |
| --- | --- | --- |
| The program fills its buffer | 4 | 6 |
| The read from `/dev/fuse`, and the reply with its wake-up | | 24 and 19 |
| Checksum | 4 | 15, because another core wrote the bytes |
| The kernel's copy into the socket | 16 | 16 |
| The rest of TCP, with the receiver's half of loopback and the reply | 28 | 28 |
| fairfs's logic and clock | 19 | 20 or more |

So the kernel alone needs 44 us on this machine, and the aim of 40 us for a whole write is out of reach with TCP. A payload and its header exceed one segment of 64 KiB, so each write passes the stack twice.

## Who runs a completion

| Option | MiB/s | Client's CPU time for a write, us |
| --- | --- | --- |
| I/O threads post each result to the state's thread, which posts the next write back (before) | 2,846 | 136 |
| *Guest turns*: an I/O thread takes the loop's lock, runs the completions, and sends their writes itself | 3,239 | 125 |
| In a later round with no steal: two independent clients for each node, with no I/O threads | 4,538 | 96 |
| Three such clients | 4,735 | 120 |
| Guest turns on three threads | 4,522 | 127 |
| **Guest turns on two threads** | 5,028 | 90 |

Independent clients multiply sessions, connections and layout requests, and do nothing for one file handle, so they stay an option (`thread_count`). With guest turns the state has one owner at a time, as before, and only the thread changes.
Waiting for the lock takes 2 to 4% of the threads' time. A guest never blocks: after 200 us it posts its results, so a loop that waits for that thread in `DetachPayloads` cannot deadlock.

The mount has no guest turns. Its restart replaces the program from the loop's thread, and its requests arrive there anyway.

## How many threads

An idle I/O thread polls, so each costs a core. In two rounds, with [two partitions](flash-partitions.md) for each drive:

| A thread is added above | MiB/s | Cores of the four clients |
| --- | --- | --- |
| 70% load (before) | 5,197 and 5,027 | 10.3 and 10.0 |
| **85%** | 5,303 and 4,827 | 8.8 and 8.3 |
| Never more than two | 5,437 and 5,242 | 7.6 |
| 70%, with polls of 50 us in place of 400 | 4,077 | 6.8 |

## When polling pauses

A loop used to stop polling for 16 times the length of any `sched_yield` over 20 us. Never pausing gave 4,075 MiB/s beside 3,216. A fifth of the machine was idle with the pauses, and wake-ups took 6% of the servers' time.
The likely cause, which was not traced, is that the kernel wakes a loop on its waker's core, where the next yield is slow again, and that the host's steal looks like a slow yield too.

Beside a compiler, though, each yield loses a time slice. `PollBudget` therefore ignores yields under 0.5 ms, and lets the others draw on 12 ms, which refill at a sixteenth of real time.
At a load average of 80 on the Intel machine, five small workloads through mounts changed by -20% to +43%, which is within that machine's noise.
At a load average of 175, where the whole cluster got about one core, one pair of runs of the checkpoint gave 340 MiB/s before this work and the partitions, and 192 after. Polling may be the cause.

## Blocking calls

A thread whose last call took under 400 us polls for the next result, unless two others are waiting. The median of idle writes fell from 192 to 172 us for 4 KiB, and from 370 to 312 us for 64 KiB.

## Mounts

| Change | Effect |
| --- | --- |
| The benchmark's ranks call `pwrite` in a loop. Each write used to be posted to a pool, which woke a second thread | Not measured alone |
| I/O threads write the replies to direct writes, while the kernel's size is unbounded | 2,761 to 3,080 MiB/s |
| The mount's threads poll for replies | 2,641 without, beside 2,774 and 2,940 with other thread limits |
| `/proc/TID/syscall` stays open for 256 threads. Kernels with the io_uring defect need it for each write | From 13 to 9 us for each write. Wrong guess: that the open was most of it. Without the check, 3,390 beside 3,332 MiB/s |

Other replies stay on the loop, because `ReplyTracker` takes a sleeping thread for one that has applied its reply.

## Allocating segments in time

A segment of 256 MiB lasts 32 ms at the target's rate, and a writer asked for the next one 32 MiB, or 4 ms, ahead. With etcd on a busy disk, the first row of each segment then waited 30 to 90 ms.
A writer to flash now asks 50 ms ahead at its own rate, and at most two segments. The gain was not measured alone.
Hard disks keep [the short distance](scale.md): with the longer one, a wide writer beside a narrow one got 88% of its share in virtual time, where the test requires 90%.

## Result

Commit 19ee9d57, in single runs, without the first 2 s. Mounted jobs started after 2 s in place of 10. No request failed.

| `lab-burst.toml` | MiB/s | p99, ms | Cores: clients, storage | CPU s/GiB |
| --- | --- | --- | --- | --- |
| [Before](lab-workloads.md), three runs | 3,090 to 3,218 | 6.1 to 6.3 | 6.3, 16.7 | 8.0 |
| Unchanged, 20 s | 4,416 | 7.7 | 7.6, 17.4 | 6.2 |
| For 10 s | 5,100 | 5.3 | 8.4, 15.9 | 5.3 |
| For 10 s, through four mounts | 3,571 | 6.6 | 12.0, 14.6 | 8.4 |
| The relay | 10,080 | | | 2.2 |
| Target | 7,950 | 5 | | 3.1 |

The gain includes that of the servers' partitions, whose 16 threads are now the limit. A client takes 91 to 104 us for each write, of which about a fifth is polling. In the run of 20 s, writes over 5 ms took a quarter of the
writers' time, against a twentieth in that of 10 s; the cause was not traced. Mounts got 70% of the library's rate here, and 58 to 64% in two runs of the checkpoint alone. An idle write of 64 KiB took 382 us, because most shards had stopped polling.

On the loaded Intel machine, with real-time priority, the checkpoint alone ran at about 7,500 MiB/s until one of the four servers was killed. Its slowest write then took 0.84 s, none failed, and the rate returned to about 6,000.

One run of `tools/mpi_benchmark.py --flash --fields 4`:

| Row | Write, MiB/s | Of tmpfs | Restart, MiB/s | Of tmpfs |
| --- | --- | --- | --- | --- |
| `mpi-io-1` | 637 | 38% | 516 | 43% |
| `mpi-io-8` | 587 | 37% | 500 | 13% |
| `pnetcdf-8` | 788 | 58% | 452 | 11% |
| `hdf5-8` | 840 | 58% | 628 | 18% |
| `pieces` | 1,430 | 88% | 1,644 | 10% |
| `files` | 2,201 | 10% | 2,550 | 16% |
| `rows` | 275 | 16% | | |

`rows` meets its 200 MiB/s, though eight threads with the same offsets got 148 in an earlier round. `pieces` and `files` have the patterns of IOR's hard and easy tests, and the first gets 65% of the second; IOR itself was not run.
The collective rows miss 70%. An aggregator's call is serial: the kernel copies it to the mount, then both copies are stored, and only then do the ranks exchange the next data. A lone call of 16 MiB took 14 ms. The restarts were not profiled.

## What failed or was left

- **Reno in place of BBR**, to avoid its pacing timers: 3,216 beside 3,182 MiB/s.
- **`splice` from `/dev/fuse`**, to copy a call of 32 MiB on several threads, was not built. As far as we know, the kernel copies a direct write's pages into the pipe too. That serial copy is 10 of such a call's 23 ms on the Intel machine.
- **Several threads that read `/dev/fuse` in turn** would keep a payload on one core, and save about 11 us for each write. Four mounts and their servers already use 26 of the 32 cores, so it was not built.
- **One receive for a header and its payload**, and one timer for all calls of a connection, would each save under 2% of a server's time by the profile.
- **Real-time priority is a poor stand-in for an idle machine.** The kernel stops all such threads for 50 ms in each second, and MPI ranks that spin starve the servers.

# Scheduling a server's link

**Problem.** fairfs measured and scheduled only disks. With flash the limit is a link or a CPU, and a payload crossed the link before it was admitted. So weights did nothing (SHARE601),
queues in sockets grew to seconds, and requests that timed out in them were sent again (HANG606). [At full size](full-size.md) the ranks waited for a few slow servers (HANG605).

[The manual](../docs/fairness.md#links) describes the result. [Placement](slow-servers.md) and [hedges](hedge-budget.md) have their own files.

## Options

The first five were rejected on paper. The issue asked for a comparison in the simulator before building; only the variants of the chosen design got one.

| Option | Why not |
| --- | --- |
| Windows in the clients | Thousands of clients each have one request in flight |
| Let the disks' queues wait for the link | A write's payload has crossed before it reaches them, and the disks learn their costs from completion times |
| A token bucket at an estimated rate | Nothing clocks it: a wrong estimate either builds a queue or idles the link. A window corrects itself within a round trip |
| A window for each pair of servers, at the primary | Two jobs whose files have different partners would never meet in one queue |
| The kernel's round-trip times, or `SIOCOUTQ` | The simulator has neither, and delayed acknowledgements add 40 ms |
| **Credit from the receiver, in tag order, with a window that follows the latency** | Chosen. It costs two small messages for each hop, and only on limited links |

Credit is an ordinary request, so it runs in the simulator (`--slow-links`). A write waits for it before any check of the shard, so that to replication the wait is a delay in the network, and no promise depends on it.

## What each step gained

Real processes on one machine with `tc tbf`, one run each, while other work kept the load near 100. "Before" is release 0.4.0, from the bugs' reports.

| Case | Before | Change | After it |
| --- | --- | --- | --- |
| Writers of weights 4 and 1, 300 Mbit/s: the first one's part | 44% | Credit | 73% |
| | | A queue of 4 ms, not 6 ms, and the changes for copies below | 79% |
| Readers of weights 4 and 1, 1 MiB, 400 Mbit/s | Not measured | Credit for replies | 79.5% |
| The same writers behind buffers of 2 ms | Not measured | Credit | 37% |
| | | Late payloads shrink the window | 51% |
| | | That state lasts for 20 s | 80%, at 85% of the links' rate |
| 2,000 ranks on 400 clients, 100 Mbit/s: bytes received for each written (2 are needed); slowest write | 3.5 to 3.8; 42 to 55 s | Credit once a reply demands it | 4.0; 34 s |
| | | Senders without a recent reply ask too | 2.1; 7 to 10 s (4.2 s are in flight) |
| Restart read, 100 Mbit/s: the needed part of the bytes | 6 to 8% | Credit for replies | 99% |
| One of six links at a tenth: the slowest streaming read | 24 to 32 s | Reads follow the servers' predicted waits | 8.7 to 14.7 s |
| | | No more than a window is sent before the first report | 3.2 to 5.6 s |
| | | Hedges wait for full links | 2.7 to 12.6 s |
| | | Time in transit counts four times | 2.3 to 3.5 s |
| One of 12 links at a tenth: the checkpoint, of 262 MiB/s; slowest write | 23; 26 s | Credit | 28; 6.2 s |
| | | [Placement](slow-servers.md) | 223; 0.7 s |
| 4 KiB reads beside a checkpoint on 400 Mbit/s, p99 | Not measured | Credit | 22 to 26 ms |

## Wrong guesses

- **A server cannot wait for evidence.** A first write carries no time stamp, and a client learns of a limit only from a reply. In a checkpoint's first moment, every rank had sent before any reply came.
- **Delay is not the only sign.** Behind small buffers, most payloads are quick and a few wait 200 ms for a retransmission. The first rule for that took one slow client for packet loss, and idled 47% of a modelled link.
  A late payload now counts only if its client's last one was in time.
- **Copies must not go first.** A pair of links carries both partners' writes, so every split between them fills it. In virtual time, with 4 links of 8 MiB/s:

  | Order of a job's writes and copies | Use of the links, 256 ranks | With 1,600 ranks | Needed bytes |
  | --- | --- | --- | --- |
  | By the age of the operation | 77% | 55% | 75% |
  | Copies first | 70% | 73% | Over 90% |
  | The same with a larger window | 63% | 65% | Over 90% |
  | In turns, and writes leave the queue while their copies are 0.1 s behind | Over 80% | Over 80% | Over 90% |

  With 20 ms in place of 0.1 s the links were used less, and with 0.5 s a job missed its reservation.
- **The lowest latency is not the base.** Under steady load it includes the queue, and would rise for ever. So once a second the window is a quarter for one interval.
  The lower quartile stands for an interval, because a queue on this link delays all payloads and a slow client only its own.

- **A moment's delay is not a limit.** A limit lasted 5 s at first, and `lab-burst` on one machine lost a fifth of its rate, probably to the requests for credit. It now ends after 0.4 s unless it keeps returning.
  The figures are in [the table of costs](cost-of-link-scheduling.md).
- **A quartile of payloads does not exclude a slow client** that sends most of them. [Its bug's file](bugs/share704-share705-hang711-regressions-of-link-credit.md) has the attempts.

## What remains

- Payloads of under 16 KiB are neither queued nor charged (SHARE702).
- A job with few small writes in flight crosses a queue five times for each, and writes of 1 MiB make that queue 40 ms long (SHARE703). Letting a job that is below its share send without credit would remove two crossings.
- The figures in virtual time above are of one seed. Six seeds gave 61 to 94% with variants of the final rules (SHARE706), and with some a light writer or a reservation missed 80% of its share. The copies that several secondaries grant at once queue on their primary's link, which no window covers.
- With writes of 1 MiB on 400 Mbit/s, one payload takes 21 ms and two must be in transit. Small reads then had a p99 of 38 to 57 ms, and weight 4 got 65 to 67% where 80% is its share.
- One reply of 1 MiB can overflow the buffer of a link of 10 Mbit/s. Lost heartbeats then caused a short failover of that server in most runs. Pacing within a payload would need the socket.
- A call with a payload still times out by its age. A write that waits for both credits and then 2 s for a disk can pass 4 s, and is sent again. So is a write that a disk defers (SHARE490).

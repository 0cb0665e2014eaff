# The cluster map leaves the heartbeat, and timeouts count silence

## Problem

At [full size](full-size.md), the cluster did not return from a restart, metadata stopped under load, and healthy disks were suspended (HANG601 to HANG604).
All four had one cause: a late reply was discarded and requested again, so a busy link got more traffic. Each heartbeat's reply carried the whole missing part of the map, to every shard, every 200 ms.

## Decisions

| Change | Why this way |
| --- | --- |
| A heartbeat's reply names the versions of the map and the job table. `MapFetcher` gets them, with one request in flight | The demand no longer depends on how late the link is. The assumed 512 MiB/s are gone |
| Only a server's first shard asks the leader. The others ask it over the transport, and the leader only if that fails | Sharing memory between the threads would not run in the simulator. It costs one local round trip |
| Pages have 2,048 entries, in the order of their last change | The source keeps no state, and the pages add up to exactly its last version. Rejected: byte ranges of a snapshot, which the leader would have to keep for each fetcher; and the order of ids, which needs passes until one fits in a page |
| A change of only `sequence_floor` or `recorded_free_bytes` keeps the disk's version in the published map | It was the burst that began the collapse. Shards need only whether a disk has space, and a change of that is published |
| Heartbeats and lease requests time out after 6 s. A late lease reply ends the peer's silence | They were discarded after 600 and 733 ms |
| While the leader is silent, every metadata server gets the heartbeats | Before, the shard left a late leader for a follower, and the leader then missed its reports |
| The leader's timeouts for a disk grow by four times the shortest of its shard's last four round trips | After a lost packet, TCP delivers nothing for a round trip or more. The minimum ignores a pause or a retransmission |
| A silent connection is replaced, but used again if it receives first | A successor needs three round trips, which a long queue never allowed within a call's timeout |
| A call does not time out while a reply without a payload is arriving | Listings and pages then fit any link. Replies with payloads keep their timeouts, which the clients' hedging relies on |

Rejected on paper: counting a peer's own lease requests as proof that it is reachable. If only its port is blocked, nobody would then report the link.
Not done: a priority for the control lane. The test's queue ignores priorities, and the cure is to bound what a server queues.

## Results

On one 32-core machine with a load of over 100, one run each. The figures before are the tester's, on dcd51d5f.

| Script | Before | After |
| --- | --- | --- |
| Restart of 120 shards behind 100 Mbit/s | Not healthy after 60 s; the leader sent 713 MiB | Healthy after 6 s; 4 MiB |
| Ten seconds of writing, leader at 25 Mbit/s | 519 to 1,080 failovers; `mkdir` in 3 to 14 s | None; at most 0.6 s |
| Reads fill links with a queue of 1 s | 39 to 58 failovers | None |
| `ls`, a backup and a follower's copy at 0.7 to 2 Mbit/s | All fail | All succeed |

In virtual time, with 1,664 disks, 512 shards and 1 Gbit/s at the leader (`DISABLED_ClusterOfTheLabRestarts`): healthy 2.0 s after a restart of all storage servers, with 3968 groups, and 1.9 copies of the map sent to each server.
The changes were measured only together. Nothing has run on separate machines yet.

## What the first version broke

A model tester found three regressions within half an hour.

| Id | What happened | Fix |
| --- | --- | --- |
| HANG703 | A queue of 0.9 s at one server stopped its groups' reads for good. Every lease arrived expired, and nobody was suspended any more | A read waits for a lease that ends after the wait began. That is linearizable at any round trip time. Reads took 2.3 s |
| | With that test in the simulator, no new epoch became active either, because a fence had 500 ms | Fences, merges and reservations add four times the peer's lease round trip |
| HANG704 | A server to which the leader's large packets were lost stayed up with an old map | After a failed fetch, it asks a shard of another server |
| HANG705 | One retransmitted heartbeat delayed a failover to 3.8 s | The minimum of four samples. Replies that arrive together are one sample: without that, 1 of 5 cuts still took 3.2 s |

Rejected for HANG703: suspending the late server if it is the only one, which an uneven overload also triggers; and longer leases, which a restarted grantor would have to wait for.

## Costs and limits

- A map change reaches a shard one round trip later, and the wire format changed.
- A server that dies behind a long queue is noticed up to 12 s later.
- Reads in that script still took up to 34 s: the queue itself is not bounded (HANG606).
- If the map changes faster than a link carries it, a fetch never reaches its last page.
- `status`, `fsck` and a backup still get the whole map in one message, so R1's limit of 16 MiB remains for them.

## Tests whose seeds changed meaning

Disks now register 200 ms earlier, so every seed places data differently, and three scenarios had relied on their placement.

- `ThirdLossGivesAnErrorAndNoWrongBytes` destroyed hosts 0 to 2, of which one may hold no chunk. It now destroys three members.
- `BlankDiskThatReturnsLateIsFilledInTheBackground` assumed an even cluster. It now lets the rebalancer finish first.
- `StreamDecodesALostCellInOneRun...` lost whichever member host 0 had. It now loses each data member in turn. With the second, a read that crosses into the lost cell
  requests its first part twice at the same moment, under 64 KiB in each stripe. That is OTHER702, with an expected failure. A first version of the test discounted it, which a second reader judged weaker.

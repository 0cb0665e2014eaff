# The leader's steady load from leases

## Problem

A write lease expired after 2.2 s, so each library client that was writing polled the leader every 1.1 s, with two requests.
With a keep-alive every 4 s, 128,000 clients would send over 250,000 requests a second. The lease had to expire because a writer that is
cut off from the leader, but not from the storage servers, must stop acknowledging writes before another mount caches the file.

## Options

| Option | Result |
| --- | --- |
| A longer lease | Not built. A mapping on another node would wait that long for a dead writer. |
| Revoke through the storage servers only, with no poll | Not built. Each revocation would wait for every shard, and a reader of a hole needs a message to the writer anyway. |
| Write replies carry a counter that any overdue writer raises, for all clients or for a hash bucket | Not built. One killed job of 2,000 ranks raises every bucket several times, and each time all its clients ask the leader. |
| A long lease that the leader cuts short by listing one writer at the storage servers | Chosen. Revocations still take one round trip, and the wait for a silent writer is still 2.64 s. |

The stamp needs no clock at the client: the write was durable when the server stamped it, so whoever gets the contents lease later reads it.

The poll stays, as the channel for notices, so `CloseSilentControlConnection` stays too: any long poll keeps its connection busy.
Polls and keep-alives are spaced by 1 ms for each session. The price is that a dead client's locks last up to 148 s in a cluster of 55,000 sessions
or more. A poll now renews the session, because the expiry of a session ends its write leases without a notice.

## Mounts

I had assumed that the mounts' 8,000 polls a second were cheap. They took 47% of a core, or about 50 us each, since each woke both
of the leader's threads twice. A lease now counts the time for which the leader held the poll, so holding it for 0.9 s leaves about the
margin that 0.5 s did, and answers go out every 25 ms. I measured those two changes only together.

## Measurements

The leader's whole process, on an 8-core virtual machine that also runs etcd, 8 storage servers and the clients. One window of 12 or 20 s each.

| Clients | Before | After |
| --- | --- | --- |
| None | 5-6% | 5-6% |
| 8,000 of `connection_storm`, each writing once a second | 61% | 17% with stamps; 14% with batched answers too |
| 4,000 of `shared_load`, idle after loading 5 files | 47% | 20% |

With 16,000 writers all three metadata servers took 25-30%. That machine may have had too few descriptors or cores for so many
clients; I did not find out what the followers were doing. Nothing larger was measured; the rates in docs/caching.md are computed.

# What broke only at scale

The figures are in [docs/scaling.md](../docs/scaling.md).

- **Clients polled the leader whenever they were backlogged.** A client cannot tell a queue from a dead server, so
  it asked for the cluster map eight times a second while any request was older than 300 ms. With 4,000 nodes that is
  33,000 requests a second by arithmetic, for as long as the checkpoint lasts. Clients now ask the members of the slow
  group, and the leader once a second. Not measured alone.
- **The first 64-machine run** gave the checkpoint 90% of its limit, but a p99 of 383 ms for the reads pinned to three
  servers and a slowest request of 4.0 s. The slow reads came after each file rotation. With preemption for jobs far
  below their share ([anticipation.md](anticipation.md)) those figures are 25 ms and 1.6 s, and the streaming reader's
  share fell from 0.88 to 0.67. That trade is not settled.
- **A swapped disk looked healthy** until its heartbeat timed out, so a script that waited for health wiped the next
  disk too early and lost everything. A new disk in a slot now expires the old one at once.
- **Wrong guess:** 4,000 clients on one thread never recovered from a restart, which looked like a reconnection storm in
  the servers. The profile showed the one client thread saturated by 4,000 deadline timers of 20 ms. On 16 processes
  they recover.
- **Wrong guess:** the first model of 1,000 servers scaled the checkpoint's pace by servers, not disks, which asked
  1 GB/s of each disk and put the leader at 26% with only 250 servers.

## Not solved

A slow or failed disk costs more than its failover time, because blocking ranks pile up at the layouts that still
name it. Smaller segments would bound that, but cost read-back speed and leader traffic. Redirecting single stripe
units of an allocated segment has not been tried.

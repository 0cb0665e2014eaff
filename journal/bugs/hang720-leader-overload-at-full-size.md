# HANG720: the main job overloaded the leader on 64 servers

- **Found by** [the runs at full size](../full-size.md#what-stands-in-the-way). Writes timed out after 60 s without a fault, and `mkdir` failed.
- **Causes.**
  1. A reader opens a second session for contents leases. It had a map of its own, and fetched all 620 kB from the leader.
  2. Clients repeated every request after 1.5 s, and took the leader's refusal of a late request for a lost leader, so they sent it through a follower.
  3. Each server asks about each of its objects every second. For each, the leader decoded the segment's layout and computed all groups' shares, in a time that grew with the moves times the groups.
     That took about 80% of its main thread, ahead of the fair queue.
- **Fixes.**
  1. The session shares its parent's map and fetches no layouts. A client has one map request at the leader, which refers it to a shard for over 64 KiB.
  2. A client probes a slow leader, and repeats a request only after silence, or after 6 s. The refusal is `kDeadlineExceeded`.
  3. The shares take linear time and are kept for 0.5 s. The servers' four kinds of query pass the fair queue as one job. It has the highest waiting weight, because a model tester saw that a heavy job could starve it.
- **Wrong guess.** The stalls coincided with the large replies, so the first two fixes were expected to end them. Writes still took 38 s. Only a profile showed the third cause, whose messages are small.
- **A regression, HANG721,** found by a model tester: a request sent about a second after the leader fell silent waited 6 s. By then the probes went to the new leader, and succeeded.
  An attempt now falls back to 1.5 s once the client has left its server. `RequestDuringTheProbeOfASilentServerIsRepeatedPromptly` and two scripts show it.
- **Tests.** `LeaderLoadTest` and `ChangedMapTest`; [the measurements](../full-size.md#with-the-leader-relieved).
- **Cost.** A request or reply that is lost while the leader answers others is repeated after 6 s, not 1.5 s. A large update takes two more round trips. Migration's view of a segment's shares can be 0.5 s old.

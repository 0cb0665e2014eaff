# LOSS37: writes under a lost lock after servers were added

Found by a model tester.

**How it showed.** The cluster grew from three servers to six. A lock holder was then partitioned with two of the old servers.
Another mount got the lock, and the first one's writes still succeeded.

**Cause.** The fix of [LOSS34](loss34-minority-of-witnesses.md) counted the silent servers in the client's cached map, where two
were a majority. The leader counted them in the current map.

**Fix.** `LeaderSilence` carries the shard's map version. A client with an older map infers no outage, and fetches the map
from that shard. The shards can be stale too, if servers register or are removed during the partition. So the leader keeps each
earlier set of servers until too few of them can still have that map, and holds back if a majority of any such set is silent.

**Tests.** `MajorityOfAStaleMapDoesNotProveAnOutage` and `LeaderKeepsTheLockIfServersRegisterDuringThePartition`.

**Cost.** By the code, not measured: a client with a stale map needs one more round of requests, 0.2 to 0.4 s, to infer an outage.
`LeaderSilence` has one more field.

**A change of the leader.** The earlier sets were only in memory, so a new leader expired a session that the client relied on. Each is now stored with the change
of the map, in the table `kPastMembership`, and erased once too few of its servers can still have that map. A later leader also erases a set whose silent servers
have all been removed. Tests: `NewLeaderKeepsTheLockIfServersRegisteredDuringThePartition`, `NewLeaderKeepsTheLockWhileAPartitionedServerIsInTheMap` and
`NewLeaderIgnoresAMapThatNoServerHas`. They run the servers in virtual time; this case was not run on real processes.

That costs a record and one more commit for each change of the set. If most servers fail for good at once, sessions expire again only after those have been
drained and the leader has changed; adding servers no longer suffices. The leader logs a warning that says so.

**Still open.** If every partitioned server is removed but keeps running, and the leader changes, the client still relies on them
(`KnownIssueClientReliesOnRemovedServersThatStillRun`, expected to fail). The leader cannot tell them from servers that are lost for good, after which no session
would ever expire.

**Failed attempts.** None.

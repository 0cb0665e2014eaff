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
If most servers fail for good at once, adding or removing servers lets sessions expire again only after the next election.
`LeaderSilence` has one more field.

**Still open.** The earlier sets are not stored. If most servers are partitioned with a client, added or removed servers make
them a minority during the partition, and then the leader changes, the new leader expires a session that the client relies on.
`StorageContactTest.KnownIssueNewLeaderIgnoresTheMapOfPartitionedServers` shows the leader's part, and is expected to fail.

**Failed attempts.** None.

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

**Removed servers that keep running.** A leader cannot tell them from servers that are lost for good, so it expired the session of a client that relied on them.
A client now relies on the silence for 60 s only, unless the silent servers include all members of some group. No drain can remove all of those without reaching them.
And the leader keeps such a set for 52 s of its term, so that no session expires within 72 s.
Tests: `ClientDoesNotRelyOnRemovedServersThatStillRun` and `LockedWriteNeedsNoLeaderInALongOutage`, in virtual time.

After 60 s without a leader, a client that reaches no whole group, not even [through a relay](hang72-relayed-witness.md), now waits.

**After a restore.** The leader that attaches a restore does not wait for drained servers that it has never heard, which would bring back [HANG44](hang44-no-expiry-after-restore.md).
A new client could rely on those until their silence had lasted 60 s. It now counts no server whose map precedes the restore, and a silent server whose map precedes the attachment does not answer.
Test: `ClientDoesNotRelyOnServersThatHaveMissedARestore`, in virtual time, for the first kind.

**The last case.** An operator could run `disk accept-loss` for most servers and drain them while they keep running behind a partition. After a change of the leader, a client on their side
and another one then held the same lock. No message crosses the partition.
The client sees what it sees in `LockedWriteNeedsNoLeaderInALongOutage`, where it must go on. The leader sees servers and a client that are lost for good, whose lock must end.

**Failed attempts.** Requiring a whole group from the start of an outage failed five tests, among them `RestartedStorageServerDoesNotHideAnOutage`.

**Rejected, on paper.** A client with locks could stop after 60 s unless every storage server answers. But metadata hosts are usually storage hosts too, so every locked writer, such as HDF5, would stall in an ordinary long outage.

**Fix: a wait.** The leader stores the map version of the last accepted loss, and tells it in each open and keep-alive. A client that knows it takes no server with an earlier map for a witness, and repeats it in every request.
A session that has locks and has not repeated it does not expire. `fairfs client list` shows it as `retained`, and `fairfs client evict --powered-off` ends it.
Marking only the sessions that were silent at the command would miss a client that hears both sides, keeps its old map and is cut off later.
Tests: `LockOfAClientThatHasMissedAnAcceptedLossLastsUntilItsEviction`, which was the expected failure, and `ClientThatKnowsOfAnAcceptedLossDoesNotRelyOnThoseServers`.
The cost is 8 bytes in each metadata request, and an eviction for each lock holder that has died in the 20 s before the command, or while most servers were silent.

**Eviction** cannot rely on a message to the client. The leader stores a flag, refuses the client's requests, and lets the session expire, so the client's own lease has ended first. Its locks are not kept for restoration.

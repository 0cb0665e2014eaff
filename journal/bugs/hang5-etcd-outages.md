# HANG5: outages after a partition, an isolated leader and a replaced host

**Found by** a model tester. An outage outlasted a partition from etcd by 51 s. A leader that reached one of five storage servers
and no follower stayed. A replaced host and its successor evicted each other from etcd without end.

**Cause.** gRPC waited for TCP's backoff. Without a follower, a leader resigned only if no storage server reached it. The launcher
removed any member of its own name.

**Fix.** Connections to etcd have a user timeout of 4 s, and attempts one of 6 s. A leader without followers resigns if under half
of the storage servers reach it, and waits twice as long each time that it is elected again. A launcher waits while a member of
its name runs at another address.

**Test.** `LeaderWithAMinorityOfStorageServersResignsLessOftenEachTime`, and the tester's three scripts.

**Cost.** The only metadata server that is up resigns now and then, at last every 192 s, while most storage servers are down.

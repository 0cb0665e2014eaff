# HANG601: the cluster did not return from a restart

Found by a model tester.

**How it showed.** With a limited link at the leader, disks stayed down for minutes after all storage servers had restarted.

**Cause.** Every heartbeat asked for the whole missing map, and a reply after 600 ms was discarded.

**Fix.** Each server fetches the map once, in pages, apart from its heartbeats. See [the design](../map-distribution.md), which has the figures and costs.

**Tests.** `scale/restart_never_ends_behind_slow_leader_link`, `SlowLeaderLinkTest.Restart*` and `MapPageTest`.

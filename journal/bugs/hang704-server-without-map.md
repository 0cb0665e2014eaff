# HANG704: a server that could not fetch the map stayed up

Found by a model tester.

**How it showed.** `put` hung while the path from the leader to one server dropped large packets. HANG601's fix caused it.

**Cause.** Only the leader was asked, without the relay through a follower.

**Fix.** A failed fetch goes to another server. See [the design](../map-distribution.md).

**Tests.** `network/put_hangs_on_server_without_map`, `network/server_without_map_stays_up` and `ServerThatGetsNoMapFromTheLeaderAsksAnotherServer`.

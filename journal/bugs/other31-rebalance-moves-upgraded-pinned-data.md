# OTHER31: `rebalance` moved data of 0.2.0 off its layout's servers

- **Found by** a model tester, after an upgrade.
- **Cause.** A pinned group of 0.2.0 has no list of servers, and an empty list allowed all.
- **Fix.** A rebalance moves such a group only between the disks of one server.
- **Tests.** `RebalancerTest.PinnedGroupWithoutAListStaysOnItsServers`.
- **Cost.** Such data is not evened out between its servers.

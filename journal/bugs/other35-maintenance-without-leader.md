# OTHER35: `disk drain` and `rebalance` gave up after 6 s without a leader

- **Found by** a model tester: the commands exited with 1 during a failover of the metadata servers, although docs/commands.md gives 15 s and 5 minutes.
- **Cause.** They used the default timeout of `AdminClient`.
- **Fix.** `rebalance` and the `disk` commands wait 15 s for their first request and 5 minutes for each later one.
- **Test.** `test_drain_and_rebalance_wait_for_leader` in tests/integration/test_maintenance.py.
- **Cost.** They report a stopped cluster later.

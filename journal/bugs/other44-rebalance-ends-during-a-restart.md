# OTHER44: `rebalance` ended early if a server restarted

- **Found by** a model tester. After a 2 s restart of the added server, the command reported that no move remained, with disks 50% and 5% full.
- **Cause.** A plan omits disks that are down and groups that are degraded, and the command took an empty plan for the end.
- **Fix.** It then waits up to 30 s for them and plans again. If they stay so, it says that it must be run again, and still exits with 0.
  That breaks no promise: the output names the remaining work, and exit status 0 has never meant that the tolerance was reached.
- **Tests.** `test_rebalance_waits_for_a_restarting_server` in tests/integration/test_maintenance.py, and `test_rebalance_reports_success_during_restart.py`.
- **Cost.** With a dead disk, the command takes 30 s longer.

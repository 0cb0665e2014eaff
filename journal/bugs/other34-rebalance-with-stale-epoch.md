# OTHER34: `rebalance` failed if a group changed its epoch meanwhile

- **Found by** a model tester: beside the leader's own rebalancer, the command exited with "disk 26 is not in epoch 1 of group 292" or "group 288 is no longer in epoch 3".
- **Cause.** It measured the groups and planned its moves with one cluster map, and retried neither.
- **Fix.** It measures as `disk drain` does, with a new map after each failure. It plans with a map that it reads after that, and plans again if the leader refuses a move's epoch.
- **Tests.** `test_rebalance_continues_after_change_of_epoch` in tests/integration/test_maintenance.py covers the measurement.
  Only `operator/rebalance_fails_beside_background_moves` in tests/finds, a race, covers the refused move.
- **Cost.** None.

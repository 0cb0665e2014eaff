# OTHER24: `rebalance` never moved the data of a drained list

- **Found by** a model tester. After both servers of a layout had been drained, `rebalance` exited with 0 and left the disks 64, 64, 0 and 0% full.
- **Cause.** Since the fix of [OTHER6](other6-replacement-outside-servers.md), the rebalancer moves a group only to its `allowed_servers`, and it did so although they were drained.
  Repairs and drains likewise preferred the remaining server of such a list.
- **Fix.** The command, the background rebalancer, repairs and drains treat a group as unpinned while its list is drained.
- **Tests.** `RebalancerTest.IgnoresAListOfServersOnlyWhileItIsDrained`, `MembershipControllerTest.ReplacementDoesNotPreferTheRemainderOfDrainedServers` and
  `test_rebalance_ignores_data_of_drained_list.py`.
- **Cost.** A copy that leaves the remaining server meanwhile moves back once the list has two failure domains again.

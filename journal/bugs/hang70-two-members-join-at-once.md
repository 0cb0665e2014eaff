# HANG70: two etcd members that joined a single one at the same moment never started

- **Found by** the fixer. `test_accepted_loss_replaces_a_majority_of_empty_members` failed once, because etcd had no quorum for 120 s.
- **Cause.** The single member accepted both additions, which were 1 ms apart. Each new member then queried the other's peer port, which accepts connections but answers only once its member has started.
- **Fix.** Before it joins a single member, a member waits for those with a lower index that are waiting too, and for any that is starting. That takes 0.5 s, and at most 10 s times its index plus one.
  A model tester showed the same hang beside a quorum of five members, so with more than three it applies to every addition.
- **Test.** `test_members_join_a_single_one_in_turn` in tests/integration/test_consensus.py. Only `test_two_of_five_etcd_members_join_at_once.py`, a race, covers five members.
- **Cost.** That wait. The race remains if no metadata server passes the reports on, or if the first member is delayed by exactly that long.
- **A failed reproduction.** That race breaks the promise that an empty member is replaced. In five runs, a wrapper of `etcdctl` held the first addition until the second began, and released both together.
  The cluster became healthy within seconds each time.
- **Still open.** A model tester showed that race with five members and every metadata server stopped. Both empty members hung within four attempts, in three runs of three, while the others served.
  `ShouldDeferAddition` receives the other members' reports only from the metadata servers. Killing both members and starting them in turn recovers.
  No fix was tried, because the last three changes to etcd's start each caused a regression, and no time was left to test another.
  `test_members_join_in_turn_without_a_metadata_server` is the expected failure. It checks the order of the additions, and passes if the metadata servers stay up.

# HANG86: an etcd directory that missed an accepted loss prevents a leader (open)

- **Found by** a model tester. Host 2 was down during a `metadata accept-loss`. After a later power loss, hosts 0 and 2 started and host 1 stayed down. A second `accept-loss` failed after 120 s, and there was no leader.
  If hosts 1 and 2 both return with copies from before an accepted loss of all etcd directories, there is no leader either, and the command says that no change is in doubt.
- **Cause.** `IsMajority` in src/cluster/etcd_start_policy.cc counts the old logs, because an accepted loss keeps the log id. So the survivor starts etcd as a member of its existing cluster, where it should report a doubt or form a new one.
  etcd rejects the old members, as removed or for their cluster id, and they rejoin with new ids only beside a quorum.
- **Why it stays.** No fix was tried, because the last three changes to etcd's start each caused a regression, and no time was left to test another.
- **Workaround.** Stop all daemons, remove the old etcd directories, start the daemons and repeat the command. That recovered every file in both cases.
- **Test.** `KnownIssueLogFromBeforeAnAcceptedLossCountsTowardsTheMajority` covers both decisions.

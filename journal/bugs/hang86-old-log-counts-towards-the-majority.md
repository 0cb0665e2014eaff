# HANG86: an etcd directory that missed an accepted loss prevents a leader

- **Found by** a model tester. Host 2 was down during a `metadata accept-loss`. After a later power loss, hosts 0 and 2 started and host 1 stayed down. A second `accept-loss` failed after 120 s, and there was no leader.
  If hosts 1 and 2 both return with copies from before an accepted loss of all etcd directories, there is no leader either, and the command says that no change is in doubt.
- **Cause.** `IsMajority` in src/cluster/etcd_start_policy.cc counts the old logs, because an accepted loss keeps the log id. So the survivor starts etcd as a member of its existing cluster, where it should report a doubt or form a new one.
  etcd rejects the old members, as removed or for their cluster id, and they rejoin with new ids only beside a quorum.
- **Fix.** Each launcher reads the cluster's member ids from its newest snapshot and its log, and reports them with its own id. While no member runs, the best log's cluster must have a majority among the members that are up.
  A member whose addition is pending counts. Otherwise the changes are in doubt, and `accept-loss` forms a new cluster.
- **Rejected, on paper.** Comparing the logs' restart indexes, or a new log id at each accepted loss, would also exclude an old member that is still valid, and a survivor that is a cluster of one would no longer start beside the old hosts.
- **Tests.** `RemovedMemberDoesNotCountTowardsAQuorum` and `test_second_loss_is_accepted_beside_a_host_that_missed_the_first`.

# HANG79: etcd members whose loss was accepted exited when the survivor started

- **Found by** a model developer, in a test of [LOSS80](loss80-old-hosts-with-their-storage-servers.md). Two such members waited after a full stop. The survivor's member started before its metadata
  server, and both exited with "the member has been permanently removed from the cluster". So did `cluster up`.
- **Cause.** A member that is starting answers no read, so its position was ignored. The others took their logs for complete and replaced their launchers with etcd.
- **Fix.** The launcher remembers each member's last reported position. That of a starting member counts if it follows an accepted loss that the own log lacks. The old members then run a trial, and rejoin with new ids.
- **Tests.** `test_hosts_whose_loss_was_accepted_wait_and_join_the_survivor` failed in three runs of three before. `LogFromBeforeAnAcceptedLossOnlyVotesBesideAStartingMember` covers the policy.
- **Cost.** None: other starts are unchanged.

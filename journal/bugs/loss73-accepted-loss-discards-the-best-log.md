# LOSS73: `metadata accept-loss` discarded the best etcd log

- **Found by** a model tester. Two hosts were reinstalled, and the intact one rebooted during the command, which failed. A second run succeeded with all hosts up, and lost the last 5 s of changes.
- **Cause.** The failed run had let the empty members form a cluster. The intact member then waited because it was ahead of that quorum, and the second run restarted the log without it.
- **Fix.** An empty member forms no cluster unless a metadata server has seen a log, and the command then fails before it sends its request. It also refuses to run while a member that waits beside
  a quorum has entries which no metadata server has applied, and says how to keep or give up those entries.
- **Tests.** `test_refused_acceptance_does_not_exclude_the_best_log` and `test_loss_is_not_accepted_while_a_waiting_member_is_ahead_of_the_quorum` in tests/integration/test_consensus.py.
  The tester's script now omits its second run if the first succeeds, which it can once the host has returned.
- **Cost.** In the second case the operator must stop some members first.
- **The same for the best metadata directory,** from the tester's lead. If its server restarted during the command, another restarted the log from an older state after 2 s.
  The others now wait 30 s for it. Test: `BestStateTest.AcceptedLossWaitsForARestartingServer`.
- **A regression of the first fix,** found by a model tester. A metadata directory from before a restore reports no mark, so empty members formed no cluster for it and the command timed out.
  Its state now counts. Tests: `EtcdStartPolicyTest.EmptyMemberFormsAClusterForSupersededMetadata` and `test_accept_loss_never_ends_with_superseded_metadata.py`.

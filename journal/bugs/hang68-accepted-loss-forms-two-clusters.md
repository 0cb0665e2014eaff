# HANG68: `metadata accept-loss` formed two etcd clusters

- **Found by** a model tester, in two ways. The metadata servers restarted just as the command sent its request, and two members each formed a cluster.
  Or the given-up hosts returned at that moment, started their old logs, learned that they were removed, and exited with 0, after which systemd restarts nothing.
- **Cause.** A member acted on a single observation, which could lack another member's report or its new cluster.
- **Fix.** While a loss is accepted, a member starts only once that has been its decision for 4 s, in which no other member has started. The systemd unit restarts etcd after any exit.
- **Tests.** `test_accepted_loss_waits_for_a_late_report` in tests/integration/test_consensus.py, `test_accept_loss_forms_two_etcd_clusters.py` and `test_member_exits_with_0_after_accept_loss.py`.
  The unit was not run under systemd.
- **Cost.** The command takes 4 s longer, and about 10 s if two members must start from their logs.

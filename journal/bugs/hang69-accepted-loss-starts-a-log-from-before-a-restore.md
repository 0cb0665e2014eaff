# HANG69: `metadata accept-loss` started the etcd log of a host that had missed a restore

- **Found by** a model tester. That member then stayed outside the quorum until its next restart.
- **Cause.** While the restored member was starting, each log had one vote, and the lower random id won.
- **Fix.** The log with more witnesses wins a tie.
- **Tests.** `EtcdStartPolicyTest.WitnessedLogPrevailsOverAnEqualNumberOfMembers` and `test_accept_loss_starts_member_from_before_restore.py`.
- **Cost.** None.

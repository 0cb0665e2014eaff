# HANG87: `metadata accept-loss` timed out beside a restarting server that had missed a restore

- **Found by** a model tester, as a regression of the 30 s wait in [LOSS73](loss73-accepted-loss-discards-the-best-log.md).
- **Cause.** Each start of that server renewed the wait for its higher index, which was of another log.
- **Fix.** That of [LOSS88](loss88-accepted-loss-undoes-a-restore.md), whose script needs the same comparison.
- **Test.** The tester's `operator/accept_loss_waits_for_exiting_server_from_before_restore`.
- **Cost.** None known.

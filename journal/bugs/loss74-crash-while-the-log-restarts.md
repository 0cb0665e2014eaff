# LOSS74: a crash during `metadata accept-loss` lost changes that etcd had

- **Found by** a model tester, who killed the metadata server just after it had restarted the log. After a second run, up to 10 of 30 synced files were gone.
- **Cause.** The restart deletes every entry in etcd, and the server had not flushed those that it had just replayed.
- **Fix.** It flushes its store first.
- **Tests.** `LogReplicaTest.CrashAfterTheLogRestartsKeepsTheReplayedChanges` and `test_crash_in_accept_loss_loses_replayed_changes.py`.
- **Cost.** One flush. After such a crash the command still fails, and must be run again.

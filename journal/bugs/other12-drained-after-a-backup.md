# OTHER12: a restore revived a drained server

**Found by** a model tester. A server that was drained and switched off after the backup was an offline disk again, so the cluster never became healthy.

**Cause.** Only the disk itself remembered the drain.

**Fix.** `metadata attach` removes each disk that is down and holds no group, which it permits only with `--drained-server` or `--force`. Such a disk is active again if it returns, unless it was drained.

**Test.** `test_server_that_was_drained_after_the_backup_stays_removed`.

**Cost.** None.

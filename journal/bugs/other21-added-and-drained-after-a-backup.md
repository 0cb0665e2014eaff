# OTHER21: a server that was added and drained after the backup kept the cluster degraded

**Found by** a model tester. After the restore, `status` reported that server for ever, in spite of `metadata attach --drained-server`.

**Cause.** A server may be switched off only if the map has a disk of it, and all of them are removed. The restored map had none.

**Fix.** The attachment adds a removed disk without capacity for each such server.

**Test.** `test_server_that_was_added_and_drained_after_the_backup_may_stay_off`.

**Cost.** One disk id for each such server.

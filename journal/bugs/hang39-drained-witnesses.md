# HANG39: etcd waited for drained storage servers after a power loss

**Found by** a model tester. Of five storage servers, two were drained and switched off. After a power loss that left one more host dead, the metadata never started.

**Cause.** Two of three etcd members [wait for half of the storage servers](loss23-block-level-rollback.md). The launcher counted those of the cluster file, which keeps drained servers.

**Fix.** Metadata servers tell the launcher which servers have only removed disks, and it does not count those unless they report. The log is not readable at that time, so a
metadata server flushes its store as soon as a disk is removed.

**Test.** `test_drained_servers_are_not_awaited_after_a_power_loss`, and the original script for the flush.

**Cost.** One flush for each removal, and one more pass over each log entry; not measured. A power loss during that flush still waits.

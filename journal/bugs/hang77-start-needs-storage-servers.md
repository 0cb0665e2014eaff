# HANG77: with a dead metadata host, the metadata starts only beside storage servers (open)

- **Found by** a model reviewer, in the manual. After a power loss, two original members and two metadata servers should resume after 10 s. They also wait for half of the storage servers.
- **Cause.** The disks are witnesses of the log. `status` says how many servers are missing.
- **Why it stays.** Only the disks reveal [a rolled-back host](loss23-block-level-rollback.md) or [an accepted loss](old-hosts-undo-accepted-loss.md), so a start without them can lose acknowledged changes. No fix was tried.
- **Test.** `test_power_loss_with_a_dead_host_needs_no_storage_server`, expected to fail.

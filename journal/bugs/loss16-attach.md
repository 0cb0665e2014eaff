# LOSS16: `metadata attach` took a missing report for missing data

**Found by** a model tester. With storage servers that had kept running, or a server that was drained at the backup and late,
`attach` succeeded and the disks dropped their copies.

**Cause.** A running disk left the groups that it served out of its report. The command also skipped servers that the restored map
showed as drained. A group without a holder was taken for empty.

**Fix.** A restore stamps the map. The leader ignores heartbeats with an older map, and a storage server that sees a new stamp
opens its disks again. Holders come from the list of all stored groups. Without `--force`, the leader itself requires that every
configured disk is up, and every former member of a group that nobody holds.

**Test.** `test_restore_beside_running_storage_servers_with_open_files`,
`test_attach_waits_for_a_server_that_was_drained_at_the_backup`, `AttachmentNeedsAHolderOrEveryMember`.

**Cost.** A drained server that is switched off must be named with `--drained-server`.

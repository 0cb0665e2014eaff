# WRONG711: a restore let an old copy replace migrated data

**Found by** a model tester, on real processes.

**How it showed.** A flash server left with version 1 of some files. Version 2 migrated and was backed up. Both other flash drives were lost, and the first returned.
Reads were right after `accept-loss`. After a restore, or after `metadata attach --force` in place of `accept-loss`, most blocks were version 1, without an error.

**Cause.** [The fix of LOSS605](loss604-loss605-j5-accepted-loss-misjudges-copies.md) kept `first_intact_epoch` only in the map, which a restore rolls back. The attachment never recorded a loss of its own.

**Fix.**

- Each member logs a `LostEpochsRecord` before it logs an epoch as complete, and reports it. The attachment takes the highest values.
- A detached group keeps the backup's memberships as past ones. The attachment judges the copies against them with `RecordLostEpochs`, as `accept-loss` does.
- The audit still retires the empty prefix of an adopted base, although the map now knows a later loss. Otherwise a group that is lost without any copy would make such a base give `EIO`.

**Tests.** `LostGroupRestoreTest` in `tests/simulation/migrated_write_test.cc`, and `restore/restore_lets_old_copy_replace_migrated_data`, also with `--force`.

**Costs.** Disk format 5, and 12 bytes for each group in a disk's report. Where a base from after the backup has an old copy on top, the lost group's units give `EIO`, although they were readable before the restore.

**Still open.** `attach --force` cannot tell that a copy is old if it was still a member at the backup. Bytes that were overwritten and migrated after the backup then read as that copy has them.

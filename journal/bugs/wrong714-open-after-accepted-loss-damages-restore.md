# WRONG714: after `accept-loss`, an open for writing made a restore damage an unchanged file

**Found by** a model tester. It is a regression of the fix for LOSS605 (57477a2a).

**How it showed.** A once-truncated file was opened for writing and closed between a backup and its restore. Its holes then gave `EIO`, and `find --damaged` listed it.

**Cause.** `TrimOldData` raised the generation of every object of the last segment, which the audit takes for a user's truncation after the backup.

**Fix.** [The replay of truncations](loss605-wrong714-replay-of-truncations.md) replaced `TrimOldData`, and changes no generation. A first fix had only spared the objects without data past the size.

**Tests.** `LostGroupRestoreTest.OpenForWritingAfterTheBackup...`, and `restore/open_after_accept_loss_damages_restore`, also with `--old-copy`.

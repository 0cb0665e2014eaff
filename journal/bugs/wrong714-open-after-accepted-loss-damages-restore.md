# WRONG714: after `accept-loss`, an open for writing made a restore damage an unchanged file

**Found by** a model tester. It is a regression of the fix for LOSS605 (57477a2a).

**How it showed.** A once-truncated file was opened for writing and closed between a backup and its restore. Its holes then gave `EIO`, and `find --damaged` listed it.

**Cause.** `TrimOldData` raised the generation of every object of the last segment, which the audit takes for a user's truncation after the backup.

**Fix.** A truncation to the file's own size first queries each object's data end, and changes only those with data past the size, and those of a segment that leaves the layout.
The leader confirms its leadership after the queries, so a deposed leader cannot select an object for a later append. For the same reason, such a truncation in a restored backup selects no object by its data.

**Tests.** `LostGroupRestoreTest.OpenForWritingAfterTheBackupKeepsHolesAndTheModificationTime`, and `restore/open_after_accept_loss_damages_restore`, which fails without the fix.

**Costs.** One query for each group of the last segment, once for each file and loss. It has one relay, where a truncation has several.

**Still open** (the script's `--old-copy`). An object that does have old data past the size still gets a new generation, so the restore of an earlier backup gives `EIO` in that segment.
Reusing the generation of the last real truncation was rejected by reading: the audit would take the lower data end for a deletion of the whole file.
An exact rule needs the truncation's size in the object, and the exact size in the backup's audit.

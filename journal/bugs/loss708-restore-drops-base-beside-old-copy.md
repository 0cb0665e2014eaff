# LOSS708: a restore deletes migrated data beside a former member's old copy

Found by a model tester, in an attempt on WRONG711's fix. Earlier releases return the old bytes too.

**How it shows.** Data is backed up and then migrates. Its group is lost, except for a former member's old copy. After `accept-loss` every block is right.
After a restore, 80 to 176 of 304 blocks are old, the chunks are deleted within a minute, and `fsck` passes.

**Cause.** The audit looked for later bases only in a segment with bases, evictions or a shorter object. An old copy of the same size has none of these.

**Fix.**

- The audit also covers each segment that has a group with an accepted loss. It adopts a decodable base without an eviction record if that loss followed the start of the base.
- A restore stores the backup's last base id, which tells a later base from an aborted one. The file's time, which served for that, is absent from the base of an open file.
- A base from after the backup is retired over an old copy whose extents all precede the backup: their epochs are below the group's epoch in the backup, or the object's digest is the backup's.
  Without this rule the chunks survive, but the blocks give `EIO`.

**Tests.** `LostGroupRestoreTest.BaseFromAfterTheBackupOutlivesAnOldCopyOfTheSameSize`, and `restore/restore_drops_base_beside_old_copy`, also with `--force` and `--open`.

**Costs.** 4 bytes for each object in a backup. Files in such groups wait for the listing of the chunks, and one with an old copy gets a new modification time.
An old copy that may follow the backup gives `EIO`, since it may also follow the base.

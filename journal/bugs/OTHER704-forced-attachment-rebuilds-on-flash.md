# OTHER704: `metadata attach --force` rebuilt a hard disk's chunks on flash

**Found by** a model tester, in the fix of LOSS606.

**Symptom.** With fewer than k+m hard disks up, flash drives took the dead disk's chunks, and then new ones too.

**Cause.** The adoption preferred a disk of any pool to a removed one, and the table then followed its disks.

**Fix.** A pool without chunks of the table now comes after a removed disk. The member waits there until its pool has a disk for it, as without a restore.

**The same area.** The tester also read that a table whose chunks are all newer than the backup took its pool from the disk of one chunk. If that disk had changed its pool,
the old pool lost its chosen code. A table of the backup now keeps its pool if the code is equal, and a chunk is in that pool or on one of its members.

**Tests.** `MigrationRestoreTest.ChunksOfDeadHardDisksAreNotRebuiltOnFlash` and `PoolKeepsItsCodeIfADiskWithLaterChunksHasLeftIt`;
`tests/finds/scripts/restore/test_forced_attach_rebuilds_chunks_on_flash.py`.

**Cost.** The stripes stay degraded until a disk is added or the code is narrowed.

**Remains.** If the dead disk was added after the backup, the map may have fewer than k+m disks of the pool, removed or not. Another pool then still takes the member.

# LOSS606, LOSS607, WRONG608, HANG611: a restore trusted the backup's code tables

**Found by** a model tester.

**Symptoms.** After a restore: a new code table took the id of one that the backup lacked, and the disks deleted its chunks (LOSS606); a drain released disks with the only
chunks (LOSS607); files whose chunks had moved gave `EIO` (WRONG608); and drained disks were awaited for ever (HANG611).

**Cause.** `metadata attach` found the disks of each replica group, but the code tables of the backup took effect at once. The listing of chunks ran beside the
controller, and ignored the chunks of bases that the backup had.

**Fix.** A restore makes every table unused and sets `Counters::are_code_tables_detached`. Until the listing ends, the leader creates and changes no table, removes no disk that is up, and
answers no query of a base's liveness. Offline disks are given up whatever the old sets name. `PlanTableAdoption` then builds each set from the disks that hold its chunks, in one version of the map.
`metadata attach` waits for that, and `status` names the disks that it waits for.

A table id that any chunk names is reserved with its code, even if the backup lacks the chunk's file. An id without chunks can serve another code, so a later backup's table
gets the code of the chunks if it has none of its own. Any other mismatch stops the audit of that file, and with it the collection of chunks.

**Tests.** `MigrationRestoreTest.{NoCodeTableIsCreatedBeforeTheChunksAreListed, TableIdOfLaterBackupServesAnotherCode, DiskWithChunksIsNotRemovedBeforeTheyAreListed, ChunksHaveLeftTheDisksOfTheBackup}`, `RandomCodesAndDrainsBetweenTheBackupAndTheRestore`, `test_accepted_loss_names_the_disks_whose_chunks_are_unknown`, and the scripts of the four ids.

**Cost.** `metadata attach` lasts as long as the listing, in which no chunk is repaired. The members of sets with committed chunks are incomplete until their disks have audited them.

**Rejected.** The heartbeats' `stored_members` would be faster than a listing, but disks send them only after the attachment, and they tell neither a table's code nor dead chunks from live ones.

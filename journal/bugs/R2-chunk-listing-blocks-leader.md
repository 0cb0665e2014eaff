# R2: the listing of chunks after a restore could block the leader past its lease

**Found by** reading the code. Not reproduced: it needs about 100 million migrated files.

**Cause.** Three loops over all new bases and the growth of two hash tables ran in one task each. The pages of 128 disks could also be looked up in the store without a pause.

**Fix.** `RestoredChunks` indexes a base when its description arrives, keeps one base for each code table for the plan, and uses B-trees. It looks up 256 chunks at a time, and then yields for 1 ms.

**Test.** None shows the stall; `MigrationRestoreTest` covers the changed code.

**Cost.** At most 256,000 chunks are listed in a second.

**Open.** A new leader repeats the listing, and holds every new base's description in memory.

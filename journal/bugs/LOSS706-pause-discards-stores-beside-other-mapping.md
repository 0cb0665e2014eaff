# LOSS706: a pause discards stores beside another node's mapping

**Found by** a model tester, as a regression of LOSS608's fix. Two nodes stored to disjoint counters of one page. The store of a mount that was paused for 3 s was lost, with `EIO`.

**Cause.** The other mount joined its changed runs into one write, which gave the bytes between them a new version.

**Fix, in part.** Beside another writer, a write-back joins only the runs within an aligned 16 bytes, if that leaves at most 32 runs or 4 for each page.

Never joining was rejected, because a page of changed integers would take 256 writes. For comparing bytes alone, see LOSS705.

**Tests.** `mount/pause_discards_stores_beside_other_mapping` and `WriteBackTest.LateWriteBackStoresBetweenStoresOfOtherMapping`.

**Cost.** A write-back of a shared file can take 32 writes in place of one. Not timed.

**Open.** The late stores are still refused after a denser write-back, after a defragmentation that the other node's writes have caused, and between its stores within 16 bytes.
A fix needs writes with a mask of the changed bytes, and versions that a defragmentation keeps.

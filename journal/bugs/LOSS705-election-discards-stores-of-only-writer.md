# LOSS705: an election discards the stores of a file's only writer

**Found by** a model tester, as a regression of LOSS608's fix. A program updated single counters with `msync`. After an election, all of its other stores were lost.

**Cause.** Its tiny writes made the storage server defragment 64 KiB, which gives them a new version. The late write-back took that for another client's write.

**Fix.** `KernelFile` records the 64 KiB blocks that have had a write of at most 256 bytes from this mount, also through a `remount`. In those, a late page in which
no byte has changed is written with a new version limit. A late write-back first tries the whole page, so that it starts no defragmentation itself.

Comparing only the stored run was rejected: one in 256 bytes of another node's random data equals the original, and would be replaced.
The first version recorded a write-back before it was sent. A refused one then removed its own page's protection, which `WriteBackTest` showed.

**Tests.** `mount/election_discards_stores_of_only_writer` and `LargeDiskWriteBackTest.OwnDefragmentationRefusesNoLateWriteBack`.

**Cost.** In such a block, late stores can replace another node's later write that has left the whole page as it was.

**Open.** From the design, with no test: the stores are still refused if the defragmentation was started before the file was opened and ran after the page was read,
or by the block's first tiny write-back while that is unanswered. An exact fix needs a version that a defragmentation does not raise, and so a new disk format.

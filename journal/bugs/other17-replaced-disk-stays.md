# OTHER17: a replaced disk stayed in the cluster after a reordering

Found by a model tester.

**How it showed.** After a failed disk was replaced and `disks` was reordered, the failed disk stayed in `df` and the
cluster stayed degraded.

**Cause.** A disk counted as replaced only if a disk with a higher id had its index in `disks`.

**Fix.** Any other running disk at that index replaces it. The removal is provisional, so a disk that is only late
returns.

**Test.** `DiskWhoseSlotAnOlderDiskHasTakenIsRemoved`.

**Cost.** None.

**Failed attempts.** None.

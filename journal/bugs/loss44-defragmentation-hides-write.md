# LOSS44: defragmentation during a repair hid a write that was acknowledged later

- **Found by** a model reviewer, who looked for the flaw of the second failed attempt for [LOSS12](loss12-placeholder-overwrites-copy.md) elsewhere. In the
  simulator, a write reached only the primary, which failed. Tiny writes then made the survivor defragment that range, and the survivor was destroyed. After the merge,
  the write's retry was acknowledged, and reads returned the older data.
- **Cause.** The defragmenter gave the older data a version of the new epoch. The merge restored the write and its request entry with a lower version.
  The cleaner moves data without changing versions, so it does not have this flaw.
- **Fix.** While a group merges or has past memberships, the defragmenter rewrites only data of the current epoch.
- **Test.** `RestartTest.DefragmentationDuringARepairDoesNotHideARetriedWrite`.
- **Cost.** Tiny extents from before a failover are merged only by a write to their 64 KiB after the repair.

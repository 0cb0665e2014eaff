# OTHER38: `fsck` reported damage that an overwrite was replacing

- **Found by** a model tester, as a lead beside [HANG57](hang57-repair-pins-block-writes.md). With one damaged disk under random overwrites, `fsck` often
  exited with 1 and "damaged, and not repaired".
- **Cause.** The other member already had the overwrite, so it could not supply the damaged version. The scrub made its three attempts within
  milliseconds, before the overwrite was durable on the damaged disk.
- **Fix.** While a repair fails with `kUnavailable`, `ScrubObject` repeats the page with growing delays for 5 s, before its three counted attempts.
- **Test.** `RepairTest.ScrubWaitsForAnOverwriteThatOnlyTheOtherCopyHas`.
- **Cost.** A damaged page whose other copy is unreachable takes 5 s longer, and is read up to seven more times. If the overwrite takes over 5 s,
  `fsck` still reports the damage, which is then still on the disk.

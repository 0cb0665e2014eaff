# SHARE1: background work starved every job

**Found by** a model tester. During a drain, a repair, `fsck` or the weekly scrub, a checkpoint fell to a few percent of its rate, and
4 KiB reads of a job of weight 1,000 waited 10 to 20 s.

**Cause.** Background requests bypass admission, and their number is bounded in bytes, not in disk time. That had two effects.
Their queue counted towards the disk's capacity, so admission deferred every client request. And each of them became older than the
1.5 s after which a request is served whatever its tag, so the weights had no effect.

**Fix.** The queues of repair, cleaning and scrubbing do not count in admission. Their requests age only as if they had been admitted at
10% (repair) or 3% of the disk's time. Beyond that minimum they compete by weight. The minimum lets a repair finish beside jobs with weights in the thousands.

A repair now lasts longer, which `RecoveryTest.SharesRecoverAfterServerRestarts` showed. So placement also steers writers away from the disks that a repair
uses, and background reads stay sorted by address when they are over a second old.

**Tests.** `BackgroundWorkTest` in `tests/fairness`. Without the fix, its checkpoint gets nothing for 10 s.

**Cost.** Beside backlogged jobs, a repair, drain or `fsck` gets its weight or its minimum, where it took nearly the whole disk. So a repair can
take up to ten times as long on a saturated cluster, and `fsck` thirty times. The durations were not measured. An idle cluster is not affected.

## Two regressions of the fix

**Found by** a model tester, on disks that were 80% full, with a random overwriter and a reader of weight 100. Overwrites stopped for 16 to 34 s during `fsck`,
and for 7 to 22 s without it.

**Cause.** Priority inversion. Writes that were blocked for free zones waited for work that had 3% of the disk: the reads of a scrub, whose plans pin cleaned zones,
and a batch that the cleaner had queued as `system.clean` before the writes blocked.

**Fix.** While a write is blocked, the engine serves queued cleaning before clients. Once that write is 1 s old, the minimum of scrubbing and cleaning is 50%.
The higher minimum alone left waits of 5 to 7 s for the cleaner.

**Tests.** `DiskEngineTest.BackgroundWorkIsExpeditedWhileWritesWaitForItsZones` and `DiskEngineTest.QueuedCleaningPrecedesClientReadsWhileAWriteIsBlocked`.

**Result.** Without `fsck`, the slowest overwrite took 1.1 and 1.3 s. With `fsck` it took 1.0 to 1.3 s in four runs, and 7.6 to 9.0 s in three.
[Scrubs without pins](scrub-pins-block-writes.md) removed that remainder.

**Cost.** Cleaning takes more of such a disk. The tester's reader falls from about 57 to 22 MiB/s and its slowest read rises from 1.2 s to under 3 s, while the overwriter rises from 3 to 9 MiB/s.

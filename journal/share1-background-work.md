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

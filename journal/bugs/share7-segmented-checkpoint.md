# SHARE7: a segmented checkpoint cannot leave a narrow job's disks (open)

**Found by** a model tester. With regions of one stripe for each rank, writes waited 11 s after a narrow job had arrived.

**Cause.** A move keeps short gaps between written stripe units, and it keeps each unit that a rank has begun.

**Failed attempt.** Keeping no gaps lowered the slowest write only from 9.4 s to 8.7 s in virtual time, so that change was dropped. The begun units probably account for the rest. Moving part of a unit needs another layout format.

**Test.** `OpenBugTest.Share7SegmentedCheckpointCannotLeaveContendedDisks`, which is expected to fail.

**The scheduler's part.** The other ranks' writes on idle disks keep the job at its maximum debt, so it gets 0.5% of the contended disks. [A higher floor](share2-narrow-job.md) gave 2.3 s, but cost other jobs their share.

## The wait is fixed, the rate is not

With [an overdraft](../gathered-requests.md) the slowest write takes 1.6 s (`WaitTest.SegmentedCheckpoint*`). A rank still needs 16 such writes to finish its unit, and a file
is complete only with its slowest rank, so the checkpoint gets about half of its 91 MiB/s. The expected failure now shows that writes still wait at those disks after 5 s.
Moving the rest of a unit was not built: a unit on two groups would not be written atomically.

## The gaps caused most of the lost rate

The failed attempt above judged only the slowest write. With [the gap after a begun unit movable](../client-window.md#gaps-between-begun-units), the checkpoint gets 80 MiB/s on real processes. The slow writes to begun units remain.

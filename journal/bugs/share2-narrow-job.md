# SHARE2: a narrow job stalls a wide reader (narrowed)

**Found by** the scaling runs, and reproduced by a model tester: beside a writer of weight 8 on two of twelve servers, reads of a wide reader waited over 20 s.

**Cause.** The reader's requests gather at the two contended disks, which serve it only while its rate in the whole cluster is below its share. In virtual time it
gets about twice its share of 3.7 MiB/s, but it has 32 MiB in flight, so its slowest read takes 16 s. With equal weights and half a second of the share in flight, one request in
eight goes to those disks and takes about 5 s.

**First ideas.** Two changes were considered. A higher floor on the contended disks takes the narrow job's share: a bound of 2 s needs over a quarter of
those disks in the first case. Delaying the reader's requests on its other disks spreads the wait evenly, but idles those disks for a job whose processes each use their own.



**Failed attempt.** A job whose mean wait was under 0.8 s got a higher floor on a disk where its oldest request had waited over 0.8 s: an even spread of its share, plus 5% to 30% of its per-server share.
The two tests fell from 7.8 and 14.6 s to at best 3.8 and 9.2 s. With 5%, the two tests of SHARE9 improved (a share of 0.69 for 0.45, a wait of 1.3 s for 16.7 s), and 12 of 48 mixes had
a wait over 2 s instead of 15. But 4 had a job below 0.8 of its max-min share instead of 2, so the change was dropped.

**Another failed attempt.** For a job with under 1.2 s of its share in flight, the deadline counted the wait in the client, and a request of 1.1 s was always admitted.
The first test fell to 2.1 s, and the second stayed at 15 s. Of the 160 mixes in [SHARE8](share8-restart-reads.md), 12 had a job below 0.8 instead of 4, and 50 a wait over 2 s instead of 41.

**A bounded floor for stalled jobs.** A job whose oldest request at a disk had waited over 1.2 s, and twice its mean, got a floor there. It was the job's weighted share of that disk, or its whole share
divided among the disks at which it waited, if that was more. All such floors took at most an eighth of the disk, reached at a wait of 2 s. Reads also kept their wait in the client during read-ahead.
The second test fell to about 7 s, and that of [SHARE7](share7-segmented-checkpoint.md) to 2.3 s, while the narrow job lost 8%. The first test did not change.
The change was not adopted, because more jobs missed their share in 320 mixes (`--first-seed 50001 --max-disks 8 --max-jobs 40 --disk-rate 32MiB --duration-s 12`):

| Mixes with | Without | With |
| --- | --- | --- |
| A job below 0.8 of both its max-min and its weighted share | 0 | 2, at 0.78 |
| A job below 0.8 of its max-min share | 8 | 9 |
| A wait over 2, 5 and 10 s | 87, 17, 14 | 78, 3, 0 |

With the whole floor from 1.2 s on, `RecoveryTest.SharesRecoverAfterServerRestarts` failed. Letting the wait in the client also pay off an admitted request's debt doubled the mixes below 0.8 of the max-min share.

## Partial fix

Reads avoid the bottleneck, a bounded overdraft admits the gathered requests, and clients delay the others. [gathered-requests.md](../gathered-requests.md) has the design.
The tests are `WaitTest.StreamingReader*`, `WaitTest.WideOverwriter*` and `FairnessTest.SharesAndAdmittedWaitHoldBehindTwoContendedDisks`.

## What remains open

After [the changes to the client's window](../client-window.md), a job with under 1 s of its share in flight waits over 2 s from end to end in 8 of 300 random mixes. That entry lists the known causes.
`OpenBugTest.Share2*` is expected to fail on seed 810116. On real processes, the stream of `share2-other-replica-idle` gets 90 MiB/s, against its minimum of 120.

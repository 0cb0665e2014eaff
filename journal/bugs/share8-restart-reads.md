# SHARE8: restart reads wait after their share falls

**Found by** a model tester, who reproduced a known issue. Reads of a restart took over 2 s after a heavier job had arrived. In virtual time the slowest takes 4.2 s.

**Causes.** Reads that were admitted at the old share are charged at the new one, so the job has the maximum debt of 2 s within 0.5 s.
Also, a congested `LogOrderReader` has one batch in flight for each disk, and does not tell the disk how long the read has waited.

**Failed attempts.** Sending the extents of overdue reads at once gave 2.9 s. Also reporting their wait, and limiting the debt to 0.3 s for 1.5 s after the share
has fallen by 70%, gave 1.7 s for three seeds. But of 48 random mixes, 4 then had a job below 0.8 of its max-min share instead of 2, and 18 had a wait over 2 s instead of 15.
So the change was dropped. We did not measure how much of that difference is noise, nor which part causes it. An earlier attempt gave 2.5 s, and lowered the share in 15 of 22 mixes.

A further attempt reported each read's true wait, and forgave a job's debt for 1.5 s only if arriving jobs cut its use of the disk to under a third.
The slowest read took 1.2 to 1.5 s for eight seeds. But seed 7 of `RandomMixTest` then had a share of 0.77, so it was dropped too.
Of 160 mixes (`--first-seed 50001 --max-disks 8 --max-jobs 40 --disk-rate 32MiB --duration-s 12`), 5 had a job below 0.8 and 43 a wait over 2 s.
The unchanged code has 4 and 41, and 3 and 41 with one constant changed by 0.1%. The client's changes alone do not affect those mixes, and leave 2 to 4 s.

**Test.** `WaitTest.Restart*`.

**Seed 7 of `RandomMixTest`.** Its worst job is owed 31 requests in a window, and they gather at one disk whose level is about 12% lower than the others'. Unrelated changes of the scheduler
moved its share to either side of 0.8, down to 0.75, with or without the forgiveness. So the forgiveness is not the cause.

## Narrowed

`LogOrderReader` now reports each read's wait and sends overdue extents at once, and [an overdraft](../gathered-requests.md) admits them. With 0.7 s of the later share in flight the bound
holds in `WaitTest.Restart*`, and for two of three seeds of the workload (2.3 s for the third). With 1 s it does not. Batches of extents use neither the other replica nor the minimum latency.

## Fixed

[The deadline now counts the client's wait](../bytes-in-flight.md#four-bounds-that-had-been-loosened) after a sharp fall of the share.

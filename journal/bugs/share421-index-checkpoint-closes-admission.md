# SHARE421: a hard disk deferred small reads for 0.5 s at each index checkpoint

Found by the [soak](../soak.md).

**How it showed.** Beside migration, about one 4 KiB read in a hundred waited 300 to 600 ms in its client.

**Cause.** The queue predicts a job's queued time from its past time for each byte. `system.urgent` mostly writes records of 512 bytes that cost a seek each, so an index checkpoint of 1 MiB
counted as 2 to 5 s, on a disk that admits 0.8 s. The disk deferred every job until the checkpoint had been written, which took another 0.4 s.

**Fix.** The engine announces the size of an urgent append, as it does for a record. The estimate includes the latest request, so the checkpoint counts as its transfer time.

**Test.** `IndexCheckpointAfterTinyUrgentRecordsDoesNotFillTheQueue`, which predicted 9 s.

**Cost.** One run each of 30 s of the soak without faults, in virtual time: the slowest small read fell from 630 to 57 ms, and their p99 from 57 to 44. The checkpoint job got 292 MiB/s instead of 297.

**Failed attempt.** Counting all queued urgent writes as one record gave the same figures, but seed 6 of `RandomMixTest` fell to a share of 0.76. That was not traced.

**Not done.** `Flow::GetSecondsPerCost` extrapolates in the same way for urgent reads, and if a tiny record arrives while a checkpoint is queued. Neither appeared in that run.

# SHARE745 and HANG742: repairs of many disks overloaded their server's link

- **Found by** a model tester, with 24 disks in each of five servers. At 100 Mbit/s, a replacement or a drain stalled the writes of a job of weight 100 for 5 to 10 s, although `system.repair` had weight 0.001 (SHARE745). At 15 Mbit/s, a backfill of 80 MiB had not ended after 170 MiB (HANG742).
- **Cause.** Each disk has its own `TransferWindow` of at least 1 MiB, and the replies took no credit on the receiver's link; those of a backfill took none on the source's either. A fetch that timed out also gave up its part of the window and queued for it again, so the source answered a call that had ended.
- **Fix.** The source holds a repair's reply until it has credit on both links (`LinkScheduler::AcquireRepairCredit`). It asks the receiver only after its disk has read the data, so that credit measures the link alone. Credit that waits over 50 ms for the other link is given back. A repeated fetch keeps its part of the window, and gets the reply that waits at the source. A chunk read is deferred after 10 s.
- **Rejected without a measurement.** One window for each server would not protect a drained source, and knows no weights. Credit that the receiver takes before it sends the request would be held during the source's disk time, and its expiry would limit a fast link.
- **Test.** `BackgroundLinkTest.BackfillsOfManyDisksShareTheirServersLink`, whose mean queue is 1.1 s with credit and 3.1 s without, and the scripts below. The receiver's credit for chunk repair has no test that fails without it: one large file has too few lost chunks to occupy many disks of one server.
- **Cost.** One more round trip for each repair payload of 16 KiB or more. Where the receiver's link has a queue, the repair is charged twice at the source. `FetchRequest`, `ReadChunkRequest` and their replies have a new field.

Two runs each on a loaded machine. The job had 21 MiB/s before the repair, and at most 0.8 s for a write.

| Script | Before, from the tester | After |
| --- | --- | --- |
| `operator/disk_replacement_starves_jobs_on_links` | 4.1 to 4.7 MiB/s, 5 to 10 s | 18.1 MiB/s, 1.0 and 1.9 s |
| The same with `--drain` | 8.2 s | 9.9 and 10.5 MiB/s, 3.0 and 1.6 s |
| `operator/backfill_resends_data_on_slow_link` | Degraded after 170 MiB | Healthy after 116 and 120 MiB, which includes all other traffic of 24 disks |

## What stays open

HANG742 is fixed. SHARE745 stays open for the job's rate during a drain (`--drain --check-rate`). With `system.repair` also limited to 100 KiB/s, the job had only 13.8 MiB/s, so most of the loss is probably not the repair's payloads. The third copy of a moving group is the next suspect: only the last member grants credit for a write.

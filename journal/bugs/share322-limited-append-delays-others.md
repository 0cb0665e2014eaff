# SHARE322: a limited job's small append delays other appenders (partly fixed)

- **Found by** a model tester. Beside a job with 40 MiB in flight at 1 MiB/s, appends waited 6.5 to 17.9 s, and killing that job left 100 zeros, in 3 of 3 runs.
- **Cause.** A priority inversion. The append held the file's lock while its write waited behind the job's backlog, in the client's channel, in admission and in the disk's queue.
  It then outlasted its lease, took a reservation ([WRONG171](wrong171-contested-reservation-leaves-zeros.md)), and doubled the lock's progress timeout.
- **Fix.** A write of up to 64 KiB under the append lock is *urgent*. It has its own channel in the client. A disk admits it although the job is at its limit, at half of the limit divided by the job's disks,
  and then serves it regardless of the limit. It is charged as usual, so the job's other requests pay for it. The zeros were [WRONG610](WRONG610-abandoned-reservation-leaves-zeros.md).
- **Failed attempt.** At first an urgent write could also use the job's ordinary allowance. Small writes get that first, so 16 appenders left the job's other writers 3 of 108 MiB.
- **Rejected, on paper.** Releasing the lock while the write waits: the limited job would lose its offset to every other appender. Urgent writes without a rate: a job could exceed its limit by appending.
- **Tests.** `LimitedAppendTest`, and `test_limited_small_append_leaves_zeros.py`, which is manual because it judges a time.
- **Cost.** In `LimitedAppendTest`, 16 appenders get 61 MiB and 40 other writers 46 MiB in 100 s at 1 MiB/s; before, they got 1.5 and 105 MiB.
- **What remains.** Larger writes of an append, and small ones above that rate, still wait for the limit while they hold the lock. Appends of 256 KiB delayed another job by 6.8 s in
  `KnownIssueLargeAppendOfALimitedJobDelaysOtherAppenders`. A fix would have to reserve the limit before the lock is taken, and was not tried.

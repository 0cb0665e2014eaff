# SHARE3: a job with a limit stalled

**Found by** a model tester. A job below its limit waited up to 94 s on idle disks. Setting a limit stopped a running job. A job at its limit
starved some of its processes for 27 s, or got 12 MiB at once and then nothing for 10 s.

**Causes and fixes.**

- Each disk converted the job's cluster-wide cost to bytes with its own ratio, which is 36 times too high on a disk that has not served the job's small
  reads. Limits and reservations now use the bytes in the counters.
- Work that was admitted before a limit was set was charged at the new rate. That debt is now dropped 2.5 s after the change.
- Each disk has its own copy of the limit's tag, and the lowest copy always won. A disk now gets a lead that grows with the wait of its oldest request, and
  a debt decays with a time constant of 60 s, so that the copies converge.
- Every disk admitted a large request at the moment that the limit allowed one. Each now draws a lead from an exponential distribution. It admits a large request
  only when that is due, and then serves all of it.
- One process that wrote 1 MiB at a time to 64 disks, with a limit of 1 MiB/s, made ten requests before the counters arrived, and then waited 8.3 s. A request that takes
  0.1 s or more at the limit is now deferred until it is a quarter of that time old, at most 0.2 s. The slowest write takes 1.8 s in virtual time.

**Tests.** The tests with `Limit` in their names in `JobSettingsTest`.

**What remains.** With 1 s of the limit in flight, the slowest read takes about 3 s in virtual time (36 s before), where the promise is 2 s.
`OpenBugTest` shows it. For a single random reader on 64 disks it is 2.1 s (6.3 s without the deferral).

**Cost.** In virtual time, a reader with 32 s of its limit in flight got 10% more than its limit over its first minute, and one with 1 s in flight 1% more.
After an idle second, a job's first large request can wait for a round or two of the counters. The deferral of up to 0.2 s also applies below the limit.

**Failed attempts.** Leads that do not depend on the number of disks left the burst at the start: 27 requests on 64 disks, then 19 s of silence. A lead of
half the size for old requests left waits of 5.7 s. For the remainder (3.4 s), we tried leads up to six times as large, counting the whole wait in the client, updating the lead
at each arrival, and a further second of lead between waits of 1.5 and 1.8 s. The last three together left 26 reads over 2 s in 120 s, and 3.0 s at worst.
Most of the slowest had been admitted and then waited for the deadline of 1.5 s; why was not traced.

## Admitted reads waited for the deadline

**Cause.** A read was admitted by the lead that its wait gave the disk, and then that lead fell. The disk forgot the wait in the client when the read left the backlog to wait for read-ahead,
and otherwise counted only 1.2 s of it. Real servers [forgot it at once](share11-client-wait-of-reads.md).

**Fix.** For a job with a limit, the disk keeps the wait, and counts up to 60 s of it.

**Tests.** `JobSettingsTest.ReaderWithOneSecondOfItsLimitInFlightHasBoundedLatency` and `FairQueueTest.ReadOfALimitedJobKeepsItsClientWaitDuringReadAhead`.

**Result.** For three seeds of 120 s, the slowest read takes 1.8 to 2.05 s with 1 s of the limit in flight, and 2.6 to 2.8 s with 1.5 s. In the tester's script it took 1.8 s.
The bug stays open. The disks' copies of the limit's tag differ by up to 0.4 s, which probably causes the remainder. A steeper lead that each arrival updates left 2.0 to 2.2 s.

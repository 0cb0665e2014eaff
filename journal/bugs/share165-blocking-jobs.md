# SHARE165, SHARE166 and SHARE167: shares that suspensions do not reach (open)

[Blocking jobs](../blocking-jobs.md) has the design. The figures are from virtual time, and the tests are `BlockingJobTest.Share16*`, which are expected to fail.

- **SHARE165.** Writers that are slow even alone get their weighted part of the time, but not 80% of their share of the bytes: 0.58 for 4 ranks on 8 disks, 0.40 to 0.58 on nearline disks, and 0.72 on flash.
  A fix must make the ranks faster, because a longer suspension would idle the cluster for one rank.
- **SHARE166.** A stream with 64 MiB in flight for each disk leaves the writers 0.75. Its requests probably reach their deadline during a suspension.
- **SHARE167.** With 100 of 244 MiB/s reserved for blocking writers, a stream gets 76 and not 144, because the writers use the disks at about 60% of its efficiency. The stream's share and the reservation cannot both
  hold with suspensions, so a reservation of 130 is also missed, at 117.

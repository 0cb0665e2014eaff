# SHARE322: a limited job's small append delays other appenders

- **Found by** a model tester. Beside a job with 40 MiB in flight at 1 MiB/s, appends waited 6.5 to 17.9 s, and killing that job left 100 zeros, in 3 of 3 runs.
- **Cause.** An append that outlasts its lease takes a reservation for its next attempt ([WRONG171](wrong171-contested-reservation-leaves-zeros.md)), and the lock's progress timeout doubles.
  Its write waits behind the job's backlog while it holds the lock.
- **Why it is open.** Without the reservation such an append never finishes. Not tried: let an append's head pass its own job's queue, and charge it afterwards.
- **Test.** `test_limited_small_append_leaves_zeros.py`.

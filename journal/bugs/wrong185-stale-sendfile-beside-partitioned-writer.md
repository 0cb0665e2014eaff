# WRONG185: `sendfile` returns old data while the writer is cut off from the metadata servers

- **Symptom.** A mount's `sendfile` returns a value that another mount's acknowledged write replaced 16 to 165 ms earlier. The writer is cut off from the
  metadata servers, and the storage servers follow 1.6 s later. The stale values were number 102 to 244 of writes at intervals of at least 10 ms.
- **Test.** `history/stale_pages_after_staggered_partition`, which was written for [WRONG5](wrong5-no-leader-inference.md) and which CI had never run. At a load average of about 90 on 32 cores,
  its first attempt failed in 3 of 30 runs with its former harness at the start of 0.4.0, and in 3 of 30 with `tests/harness` and a later build. It was not run on an idle machine.
- **Cause.** Not known, and no fix was tried. `read` was not tested. The first thing to check is whether the reader's mount drops its pages in time when its lease expires.
- **With page leases** it showed in none of 32 attempts (two whole runs, at a load average of 70 to 130). Only two of those were first attempts, so that does not show that the cause is gone.

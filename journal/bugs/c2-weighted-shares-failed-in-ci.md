# C2: `test_jobs_get_their_weighted_shares` failed once in CI

**Cause.** The disks' estimate of a job's bytes in flight started at zero, so the lightest job got an overdraft and then repaid it inside the test's window.
[The estimate was replaced](../bytes-in-flight.md) before release 0.4.0, and that file has the runs that showed it.

**Check.** All of `test_fairness.py` then passed 16 of 16 runs, two at a time, on a machine with a load of 60 to 200. Nothing was changed.

# WRONG33: a killed truncation left the old size and data on its mount

- **Found by** a model tester, who killed a process during a truncation that then took effect.
- **Cause.** The mount took the failed call for one without effect.
- **Fix.** After any failed change, `RecordFailedChange` refreshes the size and drops the pages. See also [WRONG3](wrong3-kernel-size.md).
- **Test.** `test_killed_truncation_leaves_real_size`.
- **Cost.** One size query after such a failure.

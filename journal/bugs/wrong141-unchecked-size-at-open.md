# WRONG141: a false end of file just after an open beside a local appender

- **Found by** a review. Only `tests/mount_model/follower_test.cc` has shown it.
- **Causes.** A create request for a file that the mount has open only for appending is answered with the size unchecked. And a stat reply from before the open, after a truncation,
  can lower the size after a raise that changed nothing.
- **Failed attempt (74e9587, undone).** The create made the size unbounded, and a raise from a lower bound of 0 discarded earlier replies. The model passed. But at a load average of 110 to 140,
  `test_load_from_growing_file_gives_sigbus.py` had stalls of over 2 s in 3 of 3 runs and `SIGBUS` in 2 ("a probe may apply an old size", as in WRONG63). Without the change it had neither in 4 runs.
- **Fix.** The same two changes, confined to the unchecked state: a create makes only an unchecked size unbounded, and earlier replies are discarded once, when the size leaves that state.
  The attempt had also acted on every raise of an empty file, and on a size that was unbounded already. Tests: the two former expected failures of `follower_test.cc`.
- **That script** then ran beside the old build at a load average of 100 to 200. In four pairs of runs neither had a signal, and both had stalls. One earlier run of the fix alone, built without full optimization,
  had two signals in stalls of 2 and 4 s, which outlast a lease ([WRONG63](wrong63-sigbus-in-growing-file.md)). That is too few runs to show a difference. The halves were not run alone.

# WRONG141: a false end of file just after an open beside a local appender

- **Found by** a review. Only `tests/mount_model/follower_test.cc` has shown it.
- **Causes.** A create request for a file that the mount has open only for appending is answered with the size unchecked. And a stat reply from before the open, after a truncation,
  can lower the size after a raise that changed nothing.
- **Failed attempt (74e9587, undone).** The create made the size unbounded, and a raise from a lower bound of 0 discarded earlier replies. The model passed. But at a load average of 110 to 140,
  `test_load_from_growing_file_gives_sigbus.py` had stalls of over 2 s in 3 of 3 runs and `SIGBUS` in 2 ("a probe may apply an old size", as in WRONG63). Without the change it had neither in 4 runs.
  Which half is responsible, and why, is unknown. Try each alone.

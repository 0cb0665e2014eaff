# WRONG141: a false end of file just after an open beside a local appender

- **Found by** a review. Only `tests/mount_model/follower_test.cc` has shown it.
- **Causes.** A create request for a file that the mount has open only for appending is answered with the size unchecked. And a stat reply from before the open, after a truncation,
  can lower the size after a raise that changed nothing.
- **Failed attempt (74e9587, undone).** The create made the size unbounded, and a raise from a lower bound of 0 discarded earlier replies. The model passed. But at a load average of 110 to 140,
  `test_load_from_growing_file_gives_sigbus.py` had stalls of over 2 s in 3 of 3 runs and `SIGBUS` in 2 ("a probe may apply an old size", as in WRONG63). Without the change it had neither in 4 runs.
- **The halves.** That script ran in pairs at a load average of 100 to 200. With a discard whenever the size left the unchecked state, 3 of 9 runs had `SIGBUS` in a stall of 2 to 4 s.
  With only the first half none of 4 had, and with neither none of 4. That points at the discard, but the runs are few and the mechanism is unknown.
- **Fix.** A create makes an unchecked size unbounded. Replies are discarded only if one has carried a smaller size than an earlier reply or write, which takes a truncation, so that script has no discard. Two runs of it were clean.
  Tests: the two former expected failures of `follower_test.cc`.
- **Assumption.** The kernel has applied the open's lookup or its permission check, so its size is not left over from before a truncation that preceded the first open.

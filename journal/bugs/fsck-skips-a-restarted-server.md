# `fsck` skipped the data of a server that restarted

**Found by** a model reviewer.

**How it showed.** With one of two servers down for 3 s, `fsck` verified 313 of 600 MiB, and reported no problem. In other runs it reported the closed connection as a problem of each object.

**Cause.** It skipped every disk that had left a group, but a failed disk leaves its groups too, and returns with the same data. And it did not repeat a request with an unknown outcome.

**Fix.** It skips a former member only if the group has two full copies. Otherwise it retries for 30 s, and then reports the copy.

**Test.** `test_fsck_does_not_skip_a_server_that_restarts_during_the_scrub`.

**Cost.** Up to 30 s for each disk that fails during a check.

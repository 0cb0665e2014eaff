# HANG3: the log was never replayed on a slow link

**Found by** a model tester. After a restart there was no leader, on a link of 1 Gbit/s.

**Cause.** A page of up to 32 MiB had 400 ms. The read of the head before each attempt reset the doubling of the timeout.

**Fix.** Pages have a timeout of their own. After each expiry it doubles, up to 30 s, and the page shrinks to a quarter. Both
recover after quick reads.

**Test.** The tester's script `log_replay_never_ends_on_slow_link`.

**Cost.** Smaller pages for a while after a timeout. Not measured.

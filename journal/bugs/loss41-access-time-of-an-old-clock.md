# LOSS41: `purge` removed files that a node with an old clock was reading

- **Found by** a model tester, with a mount whose clock was 31 days behind.
- **Cause.** The client decided by its own wall clock whether an access time was a day old.
- **Fix.** It uses the leader's time from the reply to the open. The mount's cache of symlink targets had the same comparison, so it now asks again after 10 minutes of monotonic time.
- **Test.** `ReadUpdatesTheAccessTimeIfTheReadersClockIsBehind`. The limit for symlinks has no test.
- **Cost.** One request for each symlink in use every 10 minutes. No attempt failed.

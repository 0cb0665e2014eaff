# WRONG49: stale pages after an election with many closed sessions

Found by a model tester.

**How it showed.** After 32,000 short-lived clients and a kill of the leader, `sendfile` on a mount returned data older than
a library client's acknowledged writes.

**Cause.** A regression by the fix of [HANG2](hang2-deletion-backlog.md). A new leader waits for earlier writers only if a
session is active, and decided that when it had read only the first 8,192 sessions.

**Fix.** It also waits if it has not read all sessions.

**Test.** `NewLeaderWaitsForAWriterWhoseSessionIsNotInTheFirstPage`.

**Cost.** None beyond the usual wait, which affects only files that are open for writing.

**Failed attempts.** None.

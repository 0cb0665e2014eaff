# OTHER4: `Close` and waiting locks exceeded their timeouts

**Found by** model testers: a close with a timeout of 2 s took 4 s, and a waiting lock returned 53 to 60 ms late.

**Cause.** Each step of the close got the whole timeout. A waiter checked its deadline only after its backoff.

**Fix.** One deadline covers the whole close, and the deadline monitor watches a waiter.

**Tests.** `LockingTest.CloseThatTimesOutReleasesItsLocks`, `LockingTest.WaiterNoticesItsTimeoutWithinOneCheckInterval`.

**Cost.** None known.

# HANG78: a dead node that was buffering delays writable opens by 20 s (open)

- **Found by** a model reviewer, in [the journal of LOSS24](loss24-write-behind-order.md). A dead lease holder should delay a change by at most 2.64 s.
- **Cause.** A buffer grant ends with its holder's session.
- **Why it stays.** The leader cannot tell a dead node from a paused one. A shorter grant would discard writes that have returned whenever the node pauses for 3 s beside another writer's open. No fix was tried.
- **Test.** `KnownIssueDeadBufferingClientDelaysAnOpenUntilItsSessionExpires`.

# WRONG6: one user's refused handle broke the other users of a mount

**Found by** a model tester. After `job set --owner`, or a `chmod` and a session expiry, another user's mapping was stale and `sendfile` returned invented bytes.

**Cause.** The mount asks for leases and sizes through the file's newest handle, and takes a refusal for a deletion. The leader refused that handle's reopen
([LOSS2](loss2-reopen-with-rights.md)), and every request of a job that had got another owner.

**Fix.** The reopen succeeds, and requests for a file that is already open are charged to the user's own job if theirs is refused.

**Tests.** `OpenFileOutlivesTheChangeOfItsJobsOwner` and `HandleKeepsItsRightsAfterTheModeHasChanged`.

**Cost.** None known.

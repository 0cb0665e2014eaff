# WRONG11: a session expiry tore an append

**Found by** a model tester. A log had half of an 8 KiB record, followed by another mount's record.

**Cause.** The first half was stored when the session expired. The next holder of the lock appended at its end, and the second half was then refused.

**Fix.** When a session ends with a [reservation](loss7-append-and-truncation.md), the file grows to the reserved end. Other appends start after it, and the first client
completes its record when it returns. Two appends with the same offset conflict in their heads, so the loser has written nothing.

**Tests.** `PartlyWrittenAppendKeepsItsRangeAfterItsSessionExpires`.

**Cost.** That of LOSS7. The unwritten part of such a record reads as zeros until its client returns, and for good if that has died.

**Found in the fix** by a model tester.

- A regression: an append that timed out before the reply to its reservation failed as retryable, and the expiry then left zeros in its range. Its outcome is now
  unknown, and it goes on in the background. Test: `AppendWithLostReservationReplyIsCompleted`.
- A record was still torn if its handle had a `flock`, because the [lost lock](loss21-lost-lock.md) refused the rest. The writes of a reserved range replace nothing, so
  they now ignore the loss; the call still gives `EIO`. Test: `PartlyWrittenAppendIsCompletedAfterItsHandleLosesALock`.

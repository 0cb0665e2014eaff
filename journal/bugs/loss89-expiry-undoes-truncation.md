# LOSS89: a lease expiry undid a mount's own truncation

- **Found by** a model tester. After a store into a mapping, `ftruncate` and an extending write, the truncated bytes were back: 34 times in 8 kills of the leader.
- **Cause.** The kernel writes back and drops the pages inside `ftruncate` only if the reply changes its size. After an expiry both were the unbounded size, so the write-back followed the extension.
- **Fix.** That reply has a second unbounded size if the file has pages. Locks relative to `SEEK_END` recognize both.
- **Tests.** `test_truncation_during_lease_expiry_discards_stores`, and the tester's `mount/lease_expiry_undoes_own_truncation`.
- **Cost.** Such a truncation waits for the write-back.

# WRONG121: a lock from `SEEK_END` could land near 2^62

- **Found by** a model tester, beside mappings, truncations and kills of the leader. Another mount got the same range for 22 of 2,301 locks, and for 122 of 4,399 after the fix of [LOSS89](loss89-expiry-undoes-truncation.md).
- **Cause.** The kernel resolved the range with an unbounded size, but the file's state had become exact when the request arrived.
- **Fix.** Such a range is also moved to the real end while the kernel may still have used that size, by the rule for appends. The same load had no double grant in 2,877 locks.
- **Test.** The tester's `mount/lock_from_end_is_granted_twice_after_failover`, which is `manual`.
- **Cost.** For 1.5 s after the size has become exact, an absolute range near 2^62 also counts as relative to the end.

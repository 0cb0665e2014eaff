# HANG29: truncations beside dirty pages wait for a lease expiry (open)

Found by a model tester.

**How it showed.** Two mounts that each stored to a mapping and truncated the file stalled repeatedly, for up to 12.8 s
on a loaded machine. Release 0.2.0 stalls too.

**Cause.** Probably each truncation waits for the other mount to drop its pages, while that mount's kernel holds back
the write-back during its own truncation.

**Fix.** None was tried.

**Test.** `test_truncations_beside_dirty_pages_do_not_wait_for_a_lease_expiry`, which is expected to fail.

**Cost.** None.

**Failed attempts.** None.

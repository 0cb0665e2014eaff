# HANG29: truncations beside dirty pages wait for a lease expiry

Found by a model tester.

**How it showed.** Two mounts that each stored to a mapping and truncated the file stalled repeatedly, for up to 12.8 s
on a loaded machine. Release 0.2.0 stalls too.

**Cause.** Each truncation waits for the other mount to drop its pages, while that mount's kernel holds back
the write-back during its own truncation.

**Fix.** Under [page leases](../page-leases.md) only one mount has dirty pages, and the other acknowledges its truncation without waiting for them.

**Test.** `test_truncations_beside_dirty_pages_do_not_wait_for_a_lease_expiry`.

**Undone attempt.** In ba70e09, a mount gave up the file's lease once a notice had waited 0.3 s for its truncation. The test passed, at 0.6 s for each truncation.
That commit was undone whole for the regressions under [LOSS47](loss47-store-after-read.md) and [WRONG63](wrong63-sigbus-in-growing-file.md).

**Failed attempt.** That part alone still stalled for 2.5 s in 5 of 6 runs of the test; the cause was not traced. From the code, it is also unsound: an open during that expiry releases the
file's grant, which lets the other node's change return before the pages are gone.

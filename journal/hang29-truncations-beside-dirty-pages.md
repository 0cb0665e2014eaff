# HANG29: truncations beside dirty pages waited for a lease expiry

Found by a model tester.

**How it showed.** Two mounts that each stored to a mapping and truncated the file stalled repeatedly, for up to 12.8 s
on a loaded machine. Release 0.2.0 stalls too.

**Cause.** Each truncation waits for the other mount to drop its pages, while that mount's kernel holds back
the write-back during its own truncation (`fuse_set_nowrite` in `fuse_do_setattr`).

**Fix.** Once a notice has waited 0.3 s during one local truncation, the mount gives up that file's lease as in an expiry:
the agent locks the dirty pages, drops the others and makes the size unbounded. The mount's other leases stay.

**Test.** `test_truncations_beside_dirty_pages_do_not_wait_for_a_lease_expiry`.

**Cost.** Such a truncation still takes 0.6 s, in half of which the agent starts no other command.

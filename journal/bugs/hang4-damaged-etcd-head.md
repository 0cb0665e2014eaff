# HANG4: one flipped bit in one etcd database stopped the file system

**Found by** a model tester. There was no leader, and `status` advised `accept-loss`, or it stayed healthy until the damaged
member was used.

**Cause.** The head has no checksum, and each member compares an append with its own copy. So the damaged member forks and keeps
answering.

**Fix.** A head that does not continue the known one must be confirmed by a second member. The probe does the same for a head that
has not changed, so `status` names the member and no server selects it. Its restart replaces it, and the launcher compares with
the peer of the highest revision. A damaged entry is read from another member.

**Test.** `test_member_with_a_damaged_head_is_reported_and_not_used`.

**Cost.** One more read after each election. A server that reaches only one member tries the others three times first. Not
measured.

**What remains.** With one member damaged and another down before any append, the two that disagree wait for the third.

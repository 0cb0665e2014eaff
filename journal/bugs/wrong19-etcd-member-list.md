# WRONG19: `status` was healthy with a dead or a fourth etcd member

**Found by** a model tester. A mistyped address left a voting member that never started. With more entries in the cluster file
than the servers knew, no member was checked.

**Cause.** Nothing read etcd's own list of members, and `status` skipped each reply of another length.

**Fix.** Each probe counts etcd's members, and `status` reports a difference and each member that a server does not know. The
launcher adds no member whose address it cannot bind, and a replacement removes members that never started and are not in the
cluster file.

**Test.** `test_member_that_never_started_is_reported`, and the tester's two scripts.

**Cost.** One more call in each probe. Not measured.

# HANG9: a lock outlived its holder or its `Close`

**Found by** model testers, in five scripts.

**Causes.** The library sent the unlock under the caller's deadline, and never again. A flush that an exiting process had abandoned left its locks to a release
that did not come while the parent had the descriptor. Another thread's `close` removed the record of an owner that was still waiting. After `job set --owner`
the leader refused the unlock.

**Fix.** The library closes the handle and then unlocks, and both go on after a timeout. A flush always unlocks. The mount records the owner again when
its call ends. The requests of an open file are charged to the user's own job if theirs has got another owner.

**Tests.** `LockingTest.CloseThatTimesOutReleasesItsLocks`, `test_lock_of_child_ends_at_its_exit_during_a_metadata_outage`,
`test_lock_ends_with_holder_that_closed_a_descriptor_during_its_wait`.

**Cost.** None known.

# LOSS81: a lost lock does not fence a child's own descriptors (open)

- **Found by** a model reviewer, in [the journal of LOSS21](loss21-lost-lock.md). A mount is paused for 20 s, and another node takes its `flock` lock and writes. A child of the first holder then opens the file and overwrites that data,
  as the command of `flock FILE COMMAND` would.
- **Cause.** The mount matches a write to a lock by its descriptor, its owner or its process id, and the child shares none of them.
- **Failed attempt, undone.** A lost `flock` lock fenced every process of the mount. The child got `EIO`, but so did a new `flock FILE COMMAND` that held a valid lock.
- **Why it stays.** The locks are advisory, and no request says which lock a write relies on. Ancestry does not either: in a shell's `flock 9`, a sibling sets the lock and exits. Nor can the mount know which files a separate lock file guards.
- **Test.** `test_lost_flock_fails_write_of_child_through_own_descriptor`, expected to fail.

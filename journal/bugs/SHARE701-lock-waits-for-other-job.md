# SHARE701: a lock call waits for another job's write-behind data

**Found by** a model tester, as a regression of WRONG618's fix. `flock(LOCK_SH | LOCK_NB)` of an unrelated file took 17.5 s beside a limited job of the same user.

**Cause.** Every lock operation waited for all buffered files of its user.

**Fix.** Only the release or downgrade of a lock that is held waits for other files: for an exclusive lock those of its user, and for a shared lock those of its user in its job.
The call now takes 0.02 s.

**Tests.** `mount/lock_waits_for_write_behind_of_other_job` and `mount/unlock_leaves_other_file_buffered`.

**Open.** The release of an exclusive lock still waits for the user's other jobs, because no request says which lock guards it.

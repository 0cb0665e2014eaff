# LOSS81: a lost lock did not fence a child's own descriptors

- **Found by** a model reviewer, in [the journal of LOSS21](loss21-lost-lock.md). A mount is paused for 20 s, and another node takes its `flock` lock and writes. A child of the first holder then opens the file and overwrites that data,
  as the command of `flock FILE COMMAND` would.
- **Cause.** The mount matches a write to a lock by its descriptor, its owner or its process id, and the child shares none of them.
- **Failed attempt, undone.** A lost `flock` lock fenced every process of the mount. The child got `EIO`, but so did a new `flock FILE COMMAND` that held a valid lock.
- **Why no narrower rule works.** The locks are advisory, and no request says which lock a write relies on. Ancestry does not either: in a shell's `flock 9`, a sibling sets the lock and exits. Nor can the mount know which files a separate lock file guards.

## The fix

A false `EIO` is allowed after a lost lock, and a lost update is not. So every change depends on all locks that its user holds through that client (`client/user_locks.h`).
It is in the client and not in the mount, because only there can a request that is already in flight be fenced. The library therefore has the same rule.

| Change | Fence |
| --- | --- |
| A write, append or write-back | It is sent only while all the locks are confirmed, with the version limit of a write under a lock. It is acknowledged only if they have lasted, because the next holder may have read the range just before it arrived |
| A buffered write | It is not buffered while a lock is unconfirmed, and is then sent as above |
| A name, an attribute, a truncation | Each attempt names a handle that holds one of the locks (`RequestContext::lock_handle`), and the leader refuses it without that handle |
| Any of these after the unlock | It has saved the user's count of losses |

**Locks that nobody took.** Without a narrowing, a daemon's lock file would fail its user's writes for good after any outage of 20 s. The leader keeps an expired session's locks in
`Table::kExpiredLocks`. A conflicting grant deletes them, and otherwise the reopen of a handle from the same expiry restores them. A restore of the metadata makes them invalid.
Keeping them in the leader's memory would be shorter, but a failover often comes with the outage. An `F_GETLK` that found the range free does not count as taking it.

**Another user's descendant.** A review found that `flock FILE sudo COMMAND` still overwrote the next holder's data. Before a change or an open for writing, the mount now lists the caller's ancestors
if another user has a lock. If one of them has set that lock or opened its descriptor, the caller's user depends on it until the unlock (`InheritedLocks`), also across a `remount`.
All three forms in `mount/lost_lock_does_not_stop_other_user` failed before. It costs one read of /proc for each ancestor. Five older tests used a child of the lock's holder as their unrelated process, and now use an orphan.
Fencing every user was rejected, because one user's lost lock would stop the whole node.

**Two more cases**, from a model tester. The list omitted the caller's own process, so a holder could write after `setuid`. It now counts unless its real uid is root, which exempts a file server that changes only its effective or file system uid.
A descendant's descriptor from before the latest lock was missed too. Each granted lock now scans the mount's descriptors, and reads the ancestors of another user's writable one once.
The tests are `mount/lost_lock_does_not_stop_holder_after_setuid` and `mount/lost_lock_misses_descendant_with_earlier_descriptor`. The cost of the scan was not measured.

**Still open** (that script with `--other-node`). For `flock FILE ssh HOST COMMAND`, the writing node gets the same requests as from a program that needs no lock, so no fix is possible.
The same holds for another user's process that does not descend from the holder. Not covered either are a holder whose real uid is root (`--effective-uid`), and a descriptor from before the lock whose opener has exited.

**Cost.** One more round trip for each piece of an overwrite while its user holds any lock on that client ([measured](../io-threads.md#writes-under-a-lock)), and one more metadata read for each lock request.

**Tests.** `user_locks_test.cc`, `test_command_of_flock_fails_only_if_its_lock_was_taken` and `test_lost_flock_fails_write_of_child_through_own_descriptor`.

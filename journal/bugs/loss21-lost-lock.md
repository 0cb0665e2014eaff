# LOSS21: a client wrote on under a lock that it had lost

**Found by** a model reviewer, in the manual: after a session expiry only a log line said that the locks were gone.

**Cause.** The client did not know which locks it had, or until when its session was certain.

**Fix.** A handle records its locks, and a request that the leader answers confirms the session for 16.7 s.

- After that time a write is not sent, and a read under a lock does not return, until the leader confirms the handle or the storage servers show that there is no leader.
- A handle that the leader has lost while it had a lock gives `EIO` until the lost ranges are unlocked. A mount reads past its cache meanwhile, and a remount keeps the state.
- An `fcntl` lock belongs to the process, so a mount also checks the handle that set it before a `write` through another descriptor.
- A request can wait in a socket for longer than any lease. So a write under a lock first asks the storage server for its next version, and is refused if the
  range has a later one by the time that it arrives.

**Tests.** `HandleThatLostItsLockFailsUntilItUnlocks`, `WriteIsNotRetriedAfterItsLockIsLost`, `DelayedRequestDoesNotReplaceTheDataOfTheLocksNextHolder`,
`OnlyLocksThatAreStillHeldAreLost` and `test_mount_sessions.py`.

**Cost.** One more round trip for each piece of a write under a lock, and retries if such writes overlap; not measured. Read-only descriptors of one user and job can
share a handle, and then share the error.

**Found in the fix** by a model tester.

- SQLite committed under a lost lock and erased another node's row. Any new lock cleared the error, and SQLite takes three before it writes. A handle now keeps
  the lost ranges until their owner unlocks them, and that owner gets no lock meanwhile, through any handle. Failing only the I/O would not do: SQLite would first
  write a rollback journal of stale pages. A program must now unlock before it locks again. Test: `OwnerOfLostLockGetsNoOtherLock`.
- A regression: stores through the mapping of a descriptor without a lock were discarded, because the kernel writes back through the descriptor that was mapped
  last. A write-back that fails on a handle with a lost lock now uses another writable handle of the file. The mount cannot tell who made a store, so the lock's
  holder then has no fence for its stores. Test: `test_lost_lock_keeps_stores_of_another_process`.

**Other descriptors of the owner.** A model tester showed that only the start of a `write` was checked there.

- Before a write, truncation, `fallocate`, copy or write-back, the handle adopts the process's `fcntl` locks, so the whole fence above applies to it. A read checks them
  when its data is complete. A truncation by path uses the lock's handle.
- The kernel names the owner only for reads and writes. The other calls go by the caller's process id, and a write-back by that of the descriptor's opener.
- Tests: `AdoptedLockFencesAWriteInFlight` and `test_mount_sessions.py`. Two checks there had expected a process to read and store after the loss of its own `fcntl`
  lock. They now use another process or `flock`.
- Cost: one read of `/proc` for each writable open, and the round trip of a write under a lock through these descriptors too; not measured.

**After a `remount` from 0.2.0**, which saves only the owners, a model tester lost a lock silently. The mount now assumes a lock on the whole file until the leader has
listed the real ranges (`ListLocksRequest`). Test: `RecoveredLocksAreThoseOfTheLeader`.

**Stores beside another writer.** A write-back does not say who made the stores (`fuse_write_file_get` picks any mapped file of the inode), so any other writable
descriptor on the node let the owner's stores through. A page read does name its descriptor.

- A write-back now fails if a writable descriptor that has read pages, or its opener, has lost a lock. While such a lock is held, it fences all write-backs of the file ([WRONG56](wrong56-write-back-through-lock-holder.md)).
- Tests: `test_lost_lock_fails_stores_beside_another_process_that_writes` and `test_lost_lock_fails_stores_beside_later_mapping`.
- Cost: until that owner unlocks or closes, the other processes' stores to the file fail too, with `EIO` from `msync`.

**Pages that another process has read.** A store to them sends no request: `fuse_file_mmap` and `fuse_page_mkwrite` (fs/fuse/file.c) do not call the mount.

- Each page read now marks the other processes' readable and writable descriptors as mapped. Only a process whose locks are lost or unconfirmed, and whose
  `/proc/PID/maps` has no shared mapping of the file, is left out. Its later `mmap` drops the pages, so the check runs again.
- Test: `test_lost_lock_fails_stores_to_page_that_another_process_has_read`.
- Cost: other processes' stores also fail if the lock's owner has no mapping, but had its descriptor open during their page reads before the loss. Beside a lost lock, a page read
  waits for `/proc`, for at most 1 s.

**`F_OFD_SETLK` and `flock`.** A model tester wrote through a second descriptor after the loss of an `F_OFD_SETLKW` lock. Its owner is the open file description, and a
write was matched by owner id alone. `flock` had the same fault.

- Changes of the file now also match locks of both kinds by the id of the process that set them, and reads match `F_OFD_SETLK` locks.
- Test: `test_lost_description_lock_fails_write_through_second_descriptor`.
- Cost: one read of `/proc` for each `flock`, and for each write while another owner on the mount has a lock on the file; not measured.

**`flock` and stores.** A model tester stored through a mapping of the process's second descriptor after the loss of a `flock` lock. A write-back matched only range locks by
process id, and now matches both kinds.

- Test: `test_lost_flock_fails_stores_through_mapping_of_second_descriptor`. It replaces a test that expected these stores to succeed.
- Cost: while the process holds a `flock` lock, such a write-back has the extra round trip of a write under a lock; not measured.

**A regression of that fix.** After the `close` of the lost lock's descriptor, the next store gave `SIGBUS`, because the kernel releases a `flock` lock in the background.
A page read through a handle with a lost or unconfirmed lock now waits for such releases; [other calls](wrong72-call-after-closing-a-lost-lock.md) do not. The test is the tester's `test_store_after_closing_lost_flock_gives_sigbus.py`.

**Not covered.** A lock fences only the descriptor and the process that set it, not a child's own descriptors ([LOSS81](loss81-child-writes-under-a-lost-lock.md)). A truncation by path under a read lock is checked only at its start.

**Two leads that are no bugs**, by the code.

- A `remount` does not save the session's expiry count. Each restored handle starts unconfirmed, and sends no write until the leader has accepted its id. A count of 0 only
  causes another such check, and a false warning in the log.
- `fsync` succeeds on a handle that has lost a lock. Each write and write-back has passed the fence or reported its error, so the success is true of the data. It says
  nothing about the lock.

**Follow-up.** A model tester found that a refused lock attempt through a second descriptor hid the lost lock from later
writes. The owner now stays with a handle whose lock may be lost (`mount/refused_lock_hides_lost_lock`).

Another found that a truncation that waited for buffered writes ran after those had reopened the lost handle. It now checks the locks after
its wait (`TruncationBehindABufferedWriteFailsAfterItsLockIsLost`).

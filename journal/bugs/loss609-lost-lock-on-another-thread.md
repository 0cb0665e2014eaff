# LOSS609: a lost lock did not stop the client's other threads

A model tester found it. With `thread_count` 2, a client that had lost its lock overwrote and renamed the next holder's files without an error.

**Cause.** Each thread has its own session and `UserLocks`, so only the thread of the locked handle was fenced.

**Fix.** The threads share a `SharedLockTable`. Each publishes one handle of its locks, whether one is lost, and until when the leader keeps them. `UserLocks` includes the other threads in each of its answers, so their writes
get version limits and wait for confirmations. A change of a name or an attribute names the handles of all sessions with locks, and the leader checks each.

**Tests.** `SharedLocksTest` in `src/client/user_locks_test.cc`, and the script.

**Cost.** While any thread has a lock, overwrites on all threads take the extra round trip, and each change takes a mutex. The holder's thread publishes every 20 ms. Without a lock, a change reads two atomic counters.

**Rejected.** Running all changes on one thread would make `thread_count` useless for writers, since any file may be locked later.

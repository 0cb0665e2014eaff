# WRONG52: an append landed inside the file

Found by a model tester.

**How it showed.** After another mount had extended the file with `fallocate` and read the range as zeros, a delayed append landed there. It overwrote no data.

**Cause.** A reader waits for the writes in flight only at a hole that is not [settled](../settled-holes.md). The inode's size and another writer's prefix counted as
settled, although an append had already chosen a lower offset.

**Fix.** An append lock records the inode's size as `append_floor`, until [that append has ended](hang48-append-floor-outlasts-append.md). Above it, only a round settles a hole, and a round waits
for appends. So the reader sees the append, which precedes the extension. The leader answers a size query before the storage servers do, so a prefix counts only once
the next query has found no lower floor.

**Tests.** `DelayedAppendTest`, and `history/append_lands_inside_file`. That script ended its partition only after the read, which now waits; a timer ends it instead.

**Cost.** By the code, not measured. In a file with an appender, a read of such a hole takes a round, and so waits for any writer that is paused, dead or cut off
from storage. A hole below a writer's prefix can take one more size query. `Inode` and `FileView` have a new field.

**An expired session.** No round waits for such a client, which repeated its write when it returned. Each attempt now has the rest of the session as its maximum age.
After the expiry the client *withdraws* the write: the primary acknowledges it if an attempt has taken effect, and otherwise refuses all attempts, and the append starts again at the new end.
Tests: `AppendOfAnExpiredSessionMovesToTheNewEnd` and `HeldAppendTest`, in virtual time.

`WriteRequest` has two more fields. An append that takes over about 12 s to reach its server is sent again. The age is as exact as the client's estimate of the server's clock.

**An allocation inside an append.** `stat` could show the size of a `fallocate` that ended inside a delayed append, which then landed. Beside an unfinished append, `fallocate` now takes the append lock and,
if it ends in the file's last 64 KiB block, writes its last byte conditionally. Test: `AllocationInsideADelayedAppendIsOrderedWithIt`.

**A reserved range after an expiry.** Its client filled it after a reader had got zeros. Those writes now also end with the session, and the client [resumes its reservation](../appends.md) at the leader.
A reader cancels the reservation before it returns the zeros, and the append then fails with an unknown outcome. Tests: `ExpiredAppendTest`.

**Rejected.** A new generation for `fallocate` would drop the other writers' size reports, and would not cover a write past the end.

**Failed attempt.** A `stat` by path waited for a round if its size came from the inode alone and lay above the floor. The expected failure passed. But in virtual time, that `stat` took 21 s
behind a dead appender, and the whole 4 minutes for which a live one could not write. A mount makes the same query for an open file's size in the kernel, and has 2.64 s to answer a notice.
That part was not tried, and the change was undone.

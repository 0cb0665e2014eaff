# HANG48: after one append, reads of holes waited although no write was in flight

Found by a model tester. A regression of the fix of [WRONG52](wrong52-append-inside-file.md).

**How it showed.** A file had had one append and was still open for writing. A read of a hole took 12 s during a metadata outage of 12 s, and 17 s after the idle writer was killed.

**Cause.** `append_floor` stayed until the file had no writer, and above it only a round settles a hole.

**Fix.** The release of the append lock says whether the append is durable or has sent no write. If so, the leader clears the floor. A slow append yields its lock
while its write is in flight, and a session's expiry releases it too. The next append lock then finds a floor and sets `has_unlocked_append`, after which no append clears it.

**Tests.** `DelayedAppendTest.HoleIsReadWithoutWaitingOnceTheAppendsHaveEnded` and `history/appended_file_blocks_hole_reads`. Two more cases of `DelayedAppendTest` check that WRONG52 stays fixed.

**Cost.** Each append stores the inode twice more, in the transactions of its lock and unlock; not measured. `Inode` and `SetLockRequest` have a new field.

**Second fix.** The inode now lists up to 64 clients with an unfinished append, and the floor ends with the last of those, also if it had yielded its lock.
Test: `HoleNeedsNoRoundOnceAnAppendThatYieldedItsLockHasEnded`. `Inode` has one more field.

**Third fix.** A failed append and an expired session now end the floor too, since no round waits for either. Only the [reservation](../appends.md) of an expired session keeps it, until the first reader
of a hole has cancelled that. With over 64 unfinished appends it still stays until the file has no writer. Test: `HoleNeedsNoRoundOnceTheSessionOfAnAppenderHasExpired`.

**Rejected.** Raising the floor at a truncation: that fences only the segments from the new size on, so an append in an earlier segment can still land.

**Failed attempt.** Removing a client from the list when its session expires made the expected failure pass. But a client that returned completed its reserved range after a reader had got
zeros, where that reader now waits (`ReaderWaitsForAReservedAppendThatHasOutlastedItsSession`).

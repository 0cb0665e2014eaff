# LOSS7: an append that met a truncation landed at the old end

**Found by** three model testers, with no fault. The log had its old length in zeros, or only the second half of an acknowledged record.

**Cause.** The offset came from one generation of the file, and a refused piece was repeated at that offset in the next.

**Fix.** Each write of an append is bound to a generation. The *head*, up to the next multiple of 64 KiB, goes first; if it is refused, the append starts again.
A longer record first reserves its end at the leader, and each truncation lowers that end. If the rest is refused, the client asks for the end: it starts again if
the head is gone, and otherwise writes what the truncation would have kept.

**Tests.** `AppendStartsAgainAfterATruncation`, `PartlyWrittenAppendStartsAgainAfterATruncation` and `AppendPrecedesATruncationThatKeepsItsHead`.

**Cost.** An append that crosses a multiple of 64 KiB takes one more commit and one more round trip to storage; not measured. `ReserveAppendRequest` and the
table `kAppend` are new.

**Rejected.** A truncation that waits for the append lock would wait for every paused appender.

**A regression of this fix.** A model tester found that a new client's appends across a 64 KiB boundary failed with `EPROTO` under a leader of the previous release,
which does not know the reservation. The client now appends without one there, with that release's guarantees. Wire format 4 has made that unnecessary.

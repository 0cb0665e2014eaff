# HANG16: a hole in a dead writer's last writes is read only after its session expires (open)

**Found by** a model reviewer, in [settled-holes.md](../settled-holes.md). Such a read waits 20 to 148 s.

**Cause.** A reader must not return zeros that a write in flight is about to fill, and nothing tells a dead writer from a paused or cut-off one before its session expires.

**Not fixed.** Each shorter wait that was considered trades the delay for a wrong answer or a loss:

| Option | Result |
| --- | --- |
| Give up on the writer with its leases, after 2.64 s | A writer that returns fills the hole, after a follower has read zeros. `ReaderWaitsForWriterWhoseLeasesHaveExpired` forbids that |
| Also fence the writer then | Its write fails after any pause of 3 s, and the follower has still read zeros |
| Rely on [the fence of late pieces](wrong22-late-pieces.md) | It refuses only an attempt. A writer that returns within its session sends the piece again |
| Take a closed connection for death | A client closes connections after timeouts too, and a proxy or firewall can reset one |

`ReaderWaitsForWriterWhoseLeasesHaveExpired` and the expected failure below isolate the writer in the same way, and no server or reader sees a difference for 14 s. The first
needs the writer's data and the second an answer within 3 s, so no protocol passes both.

**A killed process on a live node** could be proved dead, but that is not built. It needs two parts:

1. A witness on that node, such as its mount, that holds a pidfd of the process and reports its exit. A helper process of the library would die with the job's cgroup. No socket gives proof:
   a middlebox can forge a FIN, a reset or a refused connection, and Linux has no message that it sends only at a process's exit.
2. A fence on every storage shard before the session ends, because the kernel keeps retransmitting the dead process's writes for as long as their `max_age` allows.

**Test.** `HoleOfDeadWriterIsReadOnceItsSessionHasExpired` bounds the wait, and `HoleOfDeadWriterIsReadWithinThreeSeconds` is expected to fail.

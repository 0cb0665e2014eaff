# WRONG22: pieces of an abandoned write could land with no notice

**Found by** a model reviewer, in [settled-holes.md](settled-holes.md): the leader's notices for a lost writer end after an assumed 2 minutes.

**Cause.** A client that was cut off from the leader kept sending and retrying pieces for any length of time.

**Fix.** A client sends no attempt of a write unless its [session is confirmed](loss21-lost-lock.md), so every piece is sent before the 2 minutes begin. A server closes a
connection that is silent for 90 s.

**Tests.** `NoWriteIsSentOnceTheSessionMayHaveExpired`.

**Cost.** A client that has no answer from a running leader for 16.7 s sends no writes; it could not acknowledge them before either.

**The fence.** A process could still be paused with a piece in its send queue, resume after 2 minutes, and die. Each attempt now carries its send time, and a storage
server admits none that is over 90 s old or over 10 s ahead. The refusal gives the server's clock, which the client uses for that disk from then on, so a wrong clock
costs one retry. Tests: `WriteThatArrivesAfterTheLastNoticeIsRefused` and `WriterWithAWrongClockAdoptsThatOfTheServer`.

It assumes that no wall clock steps by a minute during the pause, and that a paused client's clock is not ahead by the length of its pause before its first refusal.
Clients of 0.2.0 send no time. Requests grow by 9 bytes.

**Rejected.** A new generation for the file would block its opens and size queries while it visits every object, and for good if a group is unavailable.

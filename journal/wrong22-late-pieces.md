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

A client whose clock was ahead by the length of its pause passed that fence with its first write to a disk. A client that is over 10 s ahead of the leader now starts with
the leader's time, from the reply to its open. Test: `LateWriteIsRefusedIfTheWritersClockIsAhead`. Requests grow by 9 bytes.

**Still open.** The fence compares wall clocks, so a step of over 30 s between the client's estimate and the piece's arrival can admit a late piece
(`KnownIssueClockStepAdmitsALateWrite`, expected to fail). Clients of 0.2.0 send no time.

**Not tried.** A server could compare with a clock that never steps back, and a client could advance the server's last reported time with its monotonic clock. The leader's
2 minutes use its wall clock too (`MayHaveAbandonedWrites`). The test would have to step a clock; today it edits the request's time.

**Rejected.** A new generation for the file would block its opens and size queries while it visits every object, and for good if a group is unavailable.

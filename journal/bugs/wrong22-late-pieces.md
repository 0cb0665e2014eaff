# WRONG22: pieces of an abandoned write could land with no notice

**Found by** a model reviewer, in [settled-holes.md](../settled-holes.md): the leader's notices for a lost writer end after an assumed 2 minutes.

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

**Clock steps.** A step of one wall clock defeated the fence in three ways. Now a server measures the age with a clock that never steps back, a client advances
its estimate with its monotonic clock, and a leader whose clock steps forward by 5 s or more begins the 2 minutes again. Tests:
`LateWriteIsRefusedAfterTheServersClockStepsBack`, `LateWriteIsRefusedIfTheWritersClockSteppedForward` and `NoticesContinueAfterTheLeadersClockStepsForward`.
They use virtual time; no real clock was stepped. After a step back, a server costs each client one retry for each disk until it restarts.

**A server whose clock is behind from its start** admitted a late piece from a client that used its own clock or the leader's. Each heartbeat reply now has the leader's time, and a
server measures the age with the latest clock that it has seen. A client discards its estimate for a disk that has restarted or is new, and for all disks if its first map comes over 2 s after
its last open. Tests: `LateWriteIsRefusedIfTheServersClockIsBehind` and `LateWriteIsRefusedIfTheServerRestartedWithAnEarlierClock`, in virtual time. The first writes to such a disk are sent twice.
That fence still failed if a change of leader and a server's restart both fell in those 2 s.

**The final fix uses no wall clock**, and replaces the last three paragraphs and their tests. A send time is a lower bound on a named monotonic clock (`ClockReading`): that of the shard's run, from its last reply, or that of the leader's term,
from the last open or keep-alive. A write carries both, and a shard admits it only if it knows one of them to be recent. Tests: `WriteWithAnUnknownClockIsRefused`, which was the expected failure, and
`WriteIsSentTwiceOnlyIfNeitherClockIsKnown`. Requests grow by 24 bytes and replies by 15. A reading loses a sixth of its age to the assumed drift, so after 9 minutes without a leader an idle writer's first write is sent twice.
A first version sent only the newer reading. That needed a rule for a shard that does not hear the client's leader.

**Rejected.** A new generation for the file would block its opens and size queries while it visits every object, and for good if a group is unavailable.

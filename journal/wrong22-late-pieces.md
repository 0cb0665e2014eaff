# WRONG22: pieces of an abandoned write could land with no notice (partly fixed)

**Found by** a model reviewer, in [settled-holes.md](settled-holes.md): the leader's notices for a lost writer end after an assumed 2 minutes.

**Cause.** A client that was cut off from the leader kept sending and retrying pieces for any length of time.

**Fix.** A client sends no attempt of a write unless its [session is confirmed](loss21-lost-lock.md), so every piece is sent before the 2 minutes begin. A server closes a
connection that is silent for 90 s.

**Tests.** `NoWriteIsSentOnceTheSessionMayHaveExpired`.

**Cost.** A client that has no answer from a running leader for 16.7 s sends no writes; it could not acknowledge them before either.

**Still open.** A process can be paused with a piece in its send queue, resume after more than 2 minutes, and die before it reaches the leader. That piece has no notice.
Only a fence at the storage servers closes this. A new generation for the file would be one, but it blocks the file's opens and size queries while it visits every object,
and for good if a group is unavailable. It was not built.
`LateWriteTest.KnownIssueWriteThatArrivesAfterTheLastNoticeIsNotAnnounced` shows it, and is expected to fail. The test delays the request itself, because its network has no send queue.

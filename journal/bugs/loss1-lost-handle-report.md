# LOSS1: writes of a lost handle were cut off

**Found by** three model testers. After a session expiry and a truncation, data that `write`, `fsync` and `close` had acknowledged lay past the file's
exact size. Without the truncation, the modification time stayed old.

**Cause.** A truncation cleared `has_lost_writer`, on the assumption that a lost writer needs a new handle to learn the generation. But a client's handles
share their layouts, so the lost one wrote on. The leader then answered its report with success and dropped it.

**Fix.** The assumption now holds: a handle writes in a generation only once a leader has confirmed that handle in it. If the handle is lost later, that sets
`has_lost_writer` again, so the rule depends on no timing. The leader refuses a report or truncation of a lost handle, and the client reopens it and repeats the request.
A client also checks its handles after 30 minutes without a keep-alive, because the leader forgets an expiry after an hour.

**Tests.** `WriteOfLostHandleAfterTruncationIsInTheSize`, `CloseOfLostHandleRecordsModificationTime` and `ReportOfLostHandleIsRefused`.

**Cost.** One request to the leader for a handle's first write after a truncation; not measured. A client of an older release gets `ESTALE` from an `fsync`
or `close` whose report used to be dropped.

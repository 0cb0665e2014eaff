# HANG2: with millions of pending deletions, elections never ended

Found by a model tester.

**How it showed.** After 3 million files were purged while the storage servers were down, each new leader was deposed
before its first append.

**Cause.** The leader read the whole deletion table in its constructor, which outlasted its lease.

**Fix.** It reads 4,096 deletions every 10 ms. It reads the sessions in pages too, and refuses clients until it has
them all. The lease holder table is still read at once. It has a row only for a running client that caches or writes.

**Test.** `NewLeaderReadsPendingDeletionsInPagesAndCompletesThem` and `NewLeaderReadsSessionsInPagesBeforeItAnswers`.
The original script takes nine minutes.

**Cost.** For a few seconds after an election, `pending_deletion_count` is a lower bound.

**Failed attempts.** None.

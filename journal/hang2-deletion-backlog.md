# HANG2: with millions of pending deletions, elections never ended

Found by a model tester.

**How it showed.** After 3 million files were purged while the storage servers were down, each new leader was deposed
before its first append.

**Cause.** The leader read the whole deletion table in its constructor, which outlasted its lease.

**Fix.** It reads 4,096 deletions every 10 ms. The session and lease holder tables are still read at once. They have a
row for each client, and an election with a million of them has not been tried.

**Test.** `NewLeaderReadsPendingDeletionsInPagesAndCompletesThem`. The original script takes nine minutes.

**Cost.** For a few seconds after an election, `pending_deletion_count` is a lower bound.

**Failed attempts.** None.

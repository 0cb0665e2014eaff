# An `fsync` on a mount of 0.2.0 gave `ESTALE` after a session expiry

Found by a model tester.

**How it showed.** The mount was paused for 26 s while `fsync` waited. The data was stored.

**Cause.** The leader refuses the report of a lost handle, so that the client reopens it. Release 0.2.0 does not.

**Fix.** Current clients mark their reports. An unmarked one succeeds if the caller may write the file, its size is
inexact, and there has been no truncation or restore since the writes. Readers then find the data. Otherwise `ESTALE`
stays, because the size may omit it.

**Test.** `ReportOfAClientThatCannotReopenSucceedsIfTheSizeCoversItsWrites`.

**Cost.** None expected; not measured.

**Failed attempts.** None.

Since wire format 4 no such program can connect, so the code that served it and the tests that needed it are deleted.

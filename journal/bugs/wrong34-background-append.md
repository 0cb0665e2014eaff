# WRONG34: an append that outlasted its timeout was never announced

**Found by** a model tester. After an append had timed out or its caller was killed, another mount's `sendfile` lacked the record although `read` had it.

**Cause.** The write was announced when its callback ran, which the deadline did early. The append then succeeded in the background.

**Fix.** Such an append counts as a write in flight until it ends, and is announced then. It is also reported as interrupted, which brings a notice to its own mount.

**Test.** `AppendThatOutlastsItsTimeoutIsAnnounced`.

**Cost.** The file is treated as after any [interrupted write](../../docs/caching.md#interrupted-writes).

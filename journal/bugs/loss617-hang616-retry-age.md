# LOSS617 and HANG616: the limit of 30 minutes on retries

A model tester found both, with stepped clocks.

**LOSS617.** After a partition or pause of over an hour, a write, append, unlink or truncation was applied again. The servers forget a request after an hour, and the client checked its age only in some of its waits.
A write that waited for its handle's confirmation, and a metadata call whose retry timer ran before the periodic check, were sent regardless.

`StorageClient::SendAttempt` and `MetadataClient::SendAttempt`, which every attempt passes, now check the age, and the checks at their callers are gone. A piece that may have taken effect also ends its other waits at that age.
The age of a metadata call now begins at its first attempt that may have taken effect, as a write's does.

**HANG616.** A close in a metadata outage of over 30 minutes was given up, so the leader kept the handle and blocked other writers. A close, and the open that replaces a lost handle, do no harm if they execute twice.
They now have no age limit, which also covers the close of an abandoned open and the report of an unknown outcome.

**Tests.** `FailureTest.*MaximumRetryAge` in `src/client/failure_test.cc`, and the three scripts.

**Cost.** A `Sync` or `Close` without a timeout waits for the end of such an outage instead of failing after 30 minutes.

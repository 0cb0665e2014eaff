# HANG23: transfers livelocked on a slow link

**Found by** a model tester. With 200 MiB in flight on a link of 100 Mbit/s, the link was full and almost nothing was acknowledged.

**Cause.** An attempt's 4 s included its wait in the connection's queue. Each request was sent just before its timeout, so its reply was discarded.

**Fix.** A client doubles the timeout of all its writes, up to 128 s, when an attempt has used three quarters of it, and halves it once none has used a quarter for that long.
It never exceeds 4 s by more than the bytes in flight take at 256 KiB/s, so a lightly loaded client repeats a lost request as soon as before.

**Test.** `WritesCompleteIfTheirLinkDelaysThemBeyondTheFirstTimeout`.

**Cost.** A busy client with slow writes replaces a silently broken connection later; not measured. Failovers follow the cluster map and are not affected.

**Reads.** A read that has timed out is still answered, so the link carried only replies that were discarded. After an attempt of 3 s, a job now keeps in flight on that
disk only what it has received in 2 s, and at least 1 MiB. Each faster reply raises the limit by its length. Writes do the same at 67 s, which keeps them within
[their fence](wrong22-late-pieces.md). Tests: `ReadsUseASlowLinkForRepliesThatAreNotDiscarded` and the tester's script with `--read`.
After a stall of a disk, its reads need a few round trips to reach their full number again; not measured.

**Failed attempts.** Giving reads the timeout of writes did not help, nor did also stopping hedged reads. Limiting writes at 3 s too kept their timeout from growing.

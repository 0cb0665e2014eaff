# HANG23: transfers livelocked on a slow link (partly fixed)

**Found by** a model tester. With 200 MiB in flight on a link of 100 Mbit/s, the link was full and almost nothing was acknowledged.

**Cause.** An attempt's 4 s included its wait in the connection's queue. Each request was sent just before its timeout, so its reply was discarded.

**Fix.** A client doubles the timeout of all its writes, up to 128 s, when an attempt has used three quarters of it, and halves it once none has used a quarter for that long.
It never exceeds 4 s by more than the bytes in flight take at 256 KiB/s, so a lightly loaded client repeats a lost request as soon as before.

**Test.** `WritesCompleteIfTheirLinkDelaysThemBeyondTheFirstTimeout`.

**Cost.** A busy client with slow writes replaces a silently broken connection later; not measured. Failovers follow the cluster map and are not affected.

**Still open.** In the tester's script, writes complete at about 75% of the link's rate, but reads still livelock. Giving reads the same timeout did not help, nor did also
stopping hedged reads while it is raised. The failing probes of a congested link, which make the client send reads again through a relay, are a suspect that was not examined.

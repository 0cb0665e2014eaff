# HANG72: relayed overwrites stopped after 60 s without a leader

- **Found by** a model reviewer, and reproduced in virtual time. A regression of the fix of [LOSS37](loss37-majority-of-a-stale-map.md). It needs a client that cannot reach a server which is a member of every group, as in a nearly empty cluster.
- **Cause.** After 60 s a client relies on the silence of the storage servers only if they include a whole group. It asked them only directly, although its writes were relayed.
- **Fix.** From 30 s on, a client without a whole group also asks each missing member through a partner, with `RelayLeaderSilenceRequest`. Such an answer completes a group, but counts toward no majority.
- **Test.** `RelayedOverwriteContinuesInALongOutage`.
- **Cost.** One new message, which a storage server of an earlier release refuses.

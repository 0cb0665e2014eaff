# HANG76: no session expires while most storage servers are silent (open)

- **Found by** a model reviewer, in [the journal of LOSS37](loss37-majority-of-a-stale-map.md). A dead client's lock should end after 20 s. With three of four storage servers cut off, it lasts until they return.
- **Cause.** A client takes the silence of most storage servers for an outage of the metadata servers, and keeps writing under its locks. The leader cannot tell a dead client from one that is partitioned with those servers.
- **Why it stays.** An expiry would bring back LOSS37, and a client that stopped writing would break the promise that overwrites continue without a leader. No fix was tried.
- **Test.** `KnownIssueDeadClientKeepsItsLockWhileMostStorageServersAreSilent`.

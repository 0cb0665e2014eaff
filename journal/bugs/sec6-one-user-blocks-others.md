# SEC6: one user blocked others

**Found by** a model tester (the first two rows) and a model reviewer.

| Cause | Fix | Test |
| --- | --- | --- |
| Placement waited for a server of the layout that had not registered, so writes and other users' `stat` hung | The registered servers must span two failure domains, or `layout set` and writes fail | `PlacementTest.ErrorsNameTheCause` |
| A reader's 8,192 locks left no room for the append lock. A reader could also take that lock in shared mode | Append locks have their own limit, and need write access | `permissions/test_reader_locks_block_appends.py`, `FileTest.ReaderCannotTakeTheAppendLock` |
| One user could take all connections of a server | A user without the cluster key gets at most seven for each that is still available | `TcpTransportTest.OneUserCannotTakeAllConnections` |

`TestLock` now checks access as other requests by inode number do (part of SEC3; `FileTest.OnlyAValidCapabilityReplacesThePermissions`).

**Cost.** One user's jobs get seven eighths of a server's connections. A layout can no longer rely on servers that are yet to be added.

**Late acknowledgements.** A reader could take a lease again and again and answer each notice late, which delayed each conflicting change by up to 2.64 s. A user without
the cluster key who takes over 250 ms to give up an inode lease now gets none for 20 times that delay, on any client. Such mounts ask the leader for each lookup meanwhile.
Tests: `UserWhoNeverAcknowledgesGetsNoInodeLeaseForSomeTime` and `UserWhoAcknowledgesLateGetsNoInodeLease`.

**Open.** The same with contents leases delays each write of a file that the user has open (`KnownIssueHolderThatNeverAcknowledgesDelaysChangesAgain`). Page reads need that
lease, so the same penalty would stop the programs of a user whose mount was only paused.
A client with the cluster key gets no penalty, because it serves all users of its node (`KnownIssueKeyHolderThatNeverAcknowledgesDelaysInodeChangesAgain`).
Connections that have not yet authenticated count for no user.

**Failed attempt.** The penalty was extended to contents leases, and to each client with the cluster key. Both expected failures passed. But after one pause of a real mount during another node's write,
a load from its mapping took 53 s. The leader cannot tell that pause from a late answer on purpose, and a write that does not wait would leave stale pages.

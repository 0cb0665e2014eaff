# SEC7: a capability outlives its handle (partly fixed)

Found by a model reviewer.

**How it showed.** The manual admits it: a modified client can use a capability after the close, and store data that no
quota counts. Access by inode number checks only the directory of the newest hard link.

**Cause.** Storage servers check a signature and an expiry time, and know neither handles nor quotas. That is what keeps
open files usable without a leader.

**Fix.** The leader now records the directory of each hard link, so an inode number reaches a file only while one of its
names does. Before, a removed public link kept a private file reachable, and a private link hid a public file. Links of
earlier releases are not migrated.

The capabilities are not fixed. A revocation needs a list at the storage servers or a new generation at each close. Since
handles reopen with their capability, a modified client can also renew one after its close, which gives it what it would
have by keeping the file open.

**Test.** `InodeNumberReachesAFileExactlyWhileOneOfItsNamesDoes`; `KnownIssueCapabilityOutlivesItsHandle`, which is expected to fail.

**Cost.** One more record for each directory with a further link of a file.

**Failed attempt.** The leader refused a reopen by capability in a session that had never expired. The expected failure passed, but the same user reopened the file under a new client id.
The leader cannot refuse an unknown id, because a session that it has forgotten, or lost in a restore, must reopen its files too. Nor would a revocation at the close take anything from a modified
client: it can omit the close, and an open file must stay usable after a `chmod` and without a leader.

**Failed attempt at the quota, undone.** The disks' scan for orphans reported every object, and the leader emptied those that their file's layout lacks, as it does after a restore.
That removed a forged write to an unallocated segment within 3 minutes. The same write stayed when it named an object of the layout and an offset of 1 GiB, because a storage server
does not know which offsets belong to an object. `KnownIssueDataOutsideTheLayoutIsStored` has both cases, and is expected to fail. By the code, the scan would also race with an allocation that gives the layout that group.

A fix must refuse the write, so each write needs signed proof of its offset and group. A signed size alone would leave that size in every group of the cluster, and a segment's layout has up to 128 KiB. That was not built.

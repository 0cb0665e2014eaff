# WRONG51: an open file gave `EACCES` on a user's own mount after 4,096 other reads

- **Found by** a model tester. The file belonged to another user, and its directory had been removed or made private.
- **Cause.** The leader looked for the open handle only among the client's oldest 4,096, and a mount caches up to 32,768 handles of closed files.
- **Fix.** The table `kFileHandle` indexes the handles of a client without the cluster key by file, from its 4,097th request on. A scan of the oldest 4,096 and
  the newest 65,536 still finds the earlier ones, and those that a leader of an earlier release has opened.
- **Tests.** `OpenFileStaysReachable`, `HandleBeyondTheScanLimitIsFound` and `ClosedIndexedHandleGivesNoAccess`.
- **Cost.** One more record for each such open, and a new table and field in metadata format 4. A request for an unreachable inode that another client has open can read 69,632 records.

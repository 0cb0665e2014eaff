# WRONG51: an open file gave `EACCES` on a user's own mount after 4,096 other reads

- **Found by** a model tester. The file belonged to another user, and its directory had been removed or made private.
- **Cause.** The leader looked for the open handle only among the client's oldest 4,096, and a mount caches up to 32,768 handles of closed files.
- **Fix, in part.** It now also searches the newest 65,536. An index of handles by file would be exact, but changes the stored format, and was not tried.
- **Tests.** `OpenFileStaysReachable`, and the expected failure `KnownIssueHandleBeyondTheScanLimitIsIgnored`.
- **Cost.** A request for an unreachable inode that some client has open can read 69,632 records.

# LOSS25: two copies on one server let the other server delete its copy

- **Found by** a model tester. During a drain within a server, the other server restarted for 2 s and then deleted its copy. The loss of the first
  server then lost the files.
- **Cause.** Two synced members counted as two copies, also in one failure domain. A returned disk was taken back only by a group of two members.
- **Fix.** `HasTwoFullCopies` needs two domains, and a merge needs copies from two servers or all members. A returned disk rejoins during a move too.
- **Tests.** `MembershipControllerTest.TwoCopiesInOneDomainDoNotReplaceAnOfflineCopy`.
- **Cost.** After a full restart during such a move, the group waits for the other server.

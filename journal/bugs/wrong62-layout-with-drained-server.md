# WRONG62: a layout with a drained server filled its remaining server

- **Found by** a model tester. After a drain of one of its two servers, a directory's files filled the other, and another directory got `ENOSPC`. Nearly every new file also leaked a group.
- **Cause.** Placement ignored the drained list, but the new group still got it. The controller then moved one copy to the remaining server, so the pair of disks needed another group.
- **Fix.** For a group with such a list, the controller's moves for the list and for full disks allow every server.
- **Tests.** `MoveTest.GroupsOfALayoutWithADrainedServerStayOnTheirDisks`, `MembershipControllerTest.GroupDoesNotReturnToTheRemainderOfDrainedServers`.
- **Regression.** The first fix also gave such a layout unpinned groups, which caused [OTHER23](other23-data-stays-outside-servers.md).

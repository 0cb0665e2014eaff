# OTHER6: a replacement ignored a file's `servers` constraint

- **Found by** a model reviewer. The manual admitted it.
- **Cause.** A group recorded only that its files name servers, not which.
- **Fix.** A group has the list, and holds only files with that list. A repair or a drain prefers those servers, and a rebalance uses no others.
- **Tests.** `MembershipControllerTest.ReplacementIsOnAnAllowedServerIfOneIsUp`.
- **Return.** A copy that a repair had to put elsewhere now moves to an allowed disk as soon as one has space. Test: `GroupReturnsToAnAllowedServer`.
- **Cost.** A pair of disks has a group for each list. The cluster map has a new field.
- **Remaining.** If no allowed disk can take the copy, another does, because the second copy and the writes need one. Existing groups have no list.
- **Failed attempt, undone.** A repair used only allowed servers. With one of two named servers down, the group stayed at one copy and a write failed at its timeout of 120 s,
  although other failure domains had space. That breaks the promise that writes continue while one server is down.

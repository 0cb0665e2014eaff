# OTHER23: data stayed outside its layout's servers after a disk swap

- **Found by** a model tester. Files that were written between the drain of a named server's only disk and the start of its new one never returned to the named servers.
  Neither did files whose list named a server that started later, once another named server was drained.
- **Cause.** A regression of the fixes of [WRONG62](wrong62-layout-with-drained-server.md) and [HANG42](hang42-server-lists-overflow-the-map.md). A drained list got unpinned groups,
  and a group's list omitted every unregistered server.
- **Fix.** A group stores its list although it is drained; the controller and the rebalancer ignore it only for that time. The list includes unregistered ids below twice the
  number of registered servers, while pinned groups take less than 1 MiB of the map.
- **Tests.** `MoveTest.GroupsOfALayoutWithADrainedServerStayOnTheirDisks`, `MoveTest.GroupAllowsANamedServerThatHasNotRegisteredYet`,
  `GroupSelectorTest.LargeMapStoresNeitherUnregisteredServersNorDrainedLists` and `test_data_stays_outside_servers_after_disk_swap.py`.
- **Cost.** Drained lists have their own groups again, and lists with unregistered ids can take 1 MiB of the map.
- **Remaining.** Other unregistered ids are still omitted, and above 4 MiB a drained list gets unpinned groups. Storing every list would bring HANG42 back.
  `MoveTest.KnownIssueGroupOmitsAnUnregisteredServerWithAHighIndex` is the expected failure.

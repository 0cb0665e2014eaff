# HANG42: `--servers` lists grew the cluster map past the size of a message

- **Found by** a model tester. After 219 layouts with different lists, set by an ordinary user, no client could start and no storage server could restart.
- **Cause.** Since the fix of [OTHER6](other6-replacement-outside-servers.md), each list has its own groups, and each group stores its list. Groups are never deleted, and the map is one message.
- **Fix.** A group's list has each server once, and [few unregistered ones](other23-data-stays-outside-servers.md). Above 4 MiB of pinned groups, all lists share groups that allow only their own two servers. Above 8 MiB, no pinned group is created.
- **Tests.** `MoveTest.UnregisteredServersInALayoutCreateNoGroups`; `GroupSelectorTest.PinnedGroupsShareListsAndThenStopBeforeTheMapOverflows` covers the two limits, which no test reaches on real processes.
- **Cost.** A named server that the list omits takes no copy of the earlier groups. Above the first limit a repair may use a server outside the layout until the group's own returns. Above the second,
  a segment uses existing groups that allow only servers of its list, whatever their load (`ExistingGroupsServeAListThatIncludesTheirServers`). If there is none, writes fail with `E2BIG`.
  `KnownIssueEmptyPinnedGroupsBlockNewOnes` is the expected failure for that.

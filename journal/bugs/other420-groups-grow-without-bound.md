# OTHER420: rotating checkpoints added replica groups without bound

Found by the [soak](../soak.md).

**How it showed.** Eight small flash drives gained about two groups a second, although they never held more data. Groups are never deleted, so the cluster map and each heartbeat grew.

**Cause.** `GroupSelector` chose a pair's group with the fewest past allocations, and created another if that one was full. The newest group has the fewest, so it was chosen
until it was full, and then got a successor while the older groups were empty. It needs a group that fills well within the 5 minutes in which past allocations fade.

**Fix.** It chooses among the groups that have room.

**Test.** `EmptyGroupsAreReusedWhileANewerOneIsFull`.

**Cost.** None.

**Failed attempts.** None.

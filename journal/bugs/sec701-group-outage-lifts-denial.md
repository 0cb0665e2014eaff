# SEC701: an outage of the group database lifted a group's denial

Found by a model tester.

**How it showed.** A member of a group that a file's mode denies read and overwrote the file while the group service was down.

**Cause.** A group that the database did not confirm was only consulted after a denial, never as one.

**Fix.** Every group that a process claims denies. A process that omits the group during the outage still passes; the servers cannot know of it.

**Test.** `permissions/group_outage_lifts_denial`.

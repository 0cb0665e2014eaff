# A move to a full disk kept two failure domains

**Found by** a model tester, by reading. It was not shown on real servers.

**Cause.** When a move's target ran out of space, only a disk that held none of the member's chunks could take over. Without one, the member stayed incomplete
and occupied the domains of all its disks, which the repair of another member may need.

**Fix.** A previous disk takes the member back if 10% of it stays free. Without that margin, two full disks could alternate.

**Tests.** `MemberReplacerTest`. There is no simulator scenario.

**Remains.** If every disk of the member is nearly full, it waits for space.

# HANG603: a read-only job suspended healthy disks

Found by a model tester.

**How it showed.** Behind queues of 1 s, most disks were suspended as unreachable.

**Cause.** A lease reply after 733 ms was dropped unseen, and its connection was replaced.

**Fix.** Late replies prove reachability, the connection is kept, and the timeouts follow the measured round trip. See [the design](../map-distribution.md), which has the figures and costs.

**Tests.** `network/read_load_suspends_healthy_disks`, `LongQueueTest` and `SilentConnectionIsUsedAgainIfItAnswersBeforeItsSuccessor`.

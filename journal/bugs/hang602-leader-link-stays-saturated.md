# HANG602: a short checkpoint saturated the leader's link for good

Found by a model tester.

**How it showed.** Hundreds of failovers followed 10 s of writing, and metadata requests failed.

**Cause.** The log sequences of all disks went to all shards at once. Late replies were requested again, the shards left the leader, and each failover enlarged the change.

**Fix.** Log sequences are not published, a fetch is never repeated while it progresses, and a late leader keeps getting heartbeats. See [the design](../map-distribution.md), which has the figures and costs.

**Tests.** `network/short_checkpoint_saturates_leader_link_for_good` and `RecordsOfLogSequencesAreNotSentToShards`.

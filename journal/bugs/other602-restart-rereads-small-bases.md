# OTHER602: each start read a description for every small base (fixed)

- **Found by** a model tester: 12,000 small files with 4+2 kept a restarted cluster degraded for a minute.
- **Cause.** A small base has no chunk on the later data members. Each of them read the base's description from a peer to learn that.
- **Fix.** A listed chunk that is shorter than the smallest cell proves it, so the audit skips such a base and does not ask the leader about it either.
- **Limit.** A base of at least 1 MiB but fewer than k cells still costs these reads.
- **Tests.** `ChunkRepairTest.AuditsAfterARestartReadNoDescriptionOfASmallBase` and `limits/restart_rereads_small_bases`.

# WRONG604: many clean pages outlast their lease

**Found by** a model tester. A mapping of 9 GiB returned old data after another node's write, without a fault. So did 5 GiB, or 20,000 small files, in a partition.

**Cause.** Dropping takes time in proportion to the pages and files, nothing bounded either, and the leader waits 2.64 s. At an expiry the agent has 390 ms,
and it started one thread for each file.

**Fix.** A holder that makes progress keeps its leases (see LOSS608). For a silent one, the mount keeps at most 1 GiB of pages, where each file counts 64 KiB more,
and evicts from the largest files. The agent's expiry uses 16 threads that take the files in turn, and adds threads only for blocked ones.

Telling the leader a longer expiry time was rejected: a dead mount would then delay every change after an election by that time.

**Tests.** `mount/large_mapping_stays_stale`, also with `--partition`, and `mount/many_mappings_stay_stale_in_partition`.

**Cost.** A node whose mappings cover over 1 GiB, or over about 15,000 files, reads pages again from the servers.

**Open.** The bound assumes that the agent gets a core during the expiry (WRONG21).

# OTHER703: a healed partition suspended another server's disks

Found by a model tester.

**How it showed.** After a cut of 4 to 6 s, disks that were never cut off were down for 10 s.

**Cause.** The returning server's first report had the silence of the whole partition, and only the silent end got a grace time.

**Fix.** Both ends get it. See [the design](../map-distribution.md).

**Tests.** `network/healed_partition_suspends_other_servers`.

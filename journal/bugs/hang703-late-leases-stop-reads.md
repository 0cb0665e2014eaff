# HANG703: late leases stopped a server's groups

Found by a model tester.

**How it showed.** Reads waited for as long as one server's link had a queue of 0.9 s. HANG603's fix caused it.

**Cause.** Each lease had expired when it arrived, and late replies prevented a failover.

**Fix.** A read waits for a lease that ends after its wait began. See [the design](../map-distribution.md).

**Tests.** `network/reads_hang_behind_one_queued_link`, and `LongQueueTest`.

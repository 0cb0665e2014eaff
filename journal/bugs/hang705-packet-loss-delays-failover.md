# HANG705: packet loss before a cut delayed the failover

Found by a model tester.

**How it showed.** 3 of 22 cuts stalled requests for over 3 s. HANG603's fix caused it.

**Cause.** One retransmitted heartbeat counted as a long queue.

**Fix.** The latency is the minimum of four samples. See [the design](../map-distribution.md).

**Tests.** `network/failover_is_late_after_packet_loss`.

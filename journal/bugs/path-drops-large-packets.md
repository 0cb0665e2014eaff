# HANG25: a path that dropped only large packets blocked writes

- **Found by** a model tester. With an MTU mismatch between two servers, writes timed out while `status` was healthy.
- **Cause.** Only the small lease requests detected a broken link.
- **Fix.** For a minute after a copy goes unanswered, the lease requests to that peer carry 16 KiB. They then fail on such a path, but not under
  overload.
- **Tests.** `DiskFaultTest.PathThatDropsLargePacketsCountsAsABrokenLink`.
- **Cost.** 80 KiB/s to such a peer.
- **Remaining.** A path between a client and a server is still probed with small requests, so the client is not relayed (`KnownIssueClientWhosePathDropsLargePacketsIsNotRelayed`).
  Padding those probes was rejected on paper: thousands of clients probe each overloaded server twice a second, and replies would need padding too.

# WRONG32: damage in transit gave `EIO` for intact data

- **Found by** a model tester. Four damaged replies in a row failed a read.
- **Cause.** The client counted a reply that fails its checksum as damage on the disk, although the server has verified the data.
- **Fix.** It is a retryable error, as for writes.
- **Tests.** `FailureTest.RepliesThatAreDamagedInTransitAreRetried`.
- **Cost.** None.

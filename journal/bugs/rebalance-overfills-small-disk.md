# OTHER9: a rebalance filled a small disk

- **Found by** a model tester. A group of 55 MiB went to a disk of 53.5 MiB, and overwrites got `ENOSPC`.
- **Cause.** A move only had to narrow the gap between two disks.
- **Fix.** It must also leave the destination no fuller than the source was.
- **Tests.** `RebalancerTest.MovesNoGroupThatOverfillsASmallDisk`.
- **Cost.** A disk that is smaller than the groups gets only new files.

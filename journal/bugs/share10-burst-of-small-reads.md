# SHARE10: a burst of small reads waits for over 2 s on slow disks (not a bug)

- **Found by** the simulator, with `--move-pressure` and the seeds 7402024 and 7402937: a read took 4.1 s.
- **Cause.** In the test, 250 reads arrive at once at two disks that each serve under 50 in a second. No order of service can then keep the bound.
- **Fix.** None.

The manual now states this condition, under "When 2 s cannot hold". `WaitTest.BurstOfSmallReadsTakesOnlyItsDiskTime` replaces the expected failure:
the burst may take a fifth longer than its seeks, and no admitted read may wait 2 s.

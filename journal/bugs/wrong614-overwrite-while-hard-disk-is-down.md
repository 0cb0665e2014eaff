# WRONG614: an overwrite gave `ENOSPC` while the hard disk with the space was down

- **Found by** a model tester. A rewrite of a migrated file filled flash while one of two servers with hard disks was down, and failed after 20 s.
- **Cause.** The client made `ENOSPC` final after 40 refusals, whatever the leader had answered.
- **Fix.** After 40 refusals the client tells the leader that they persist. The leader then lets the write wait if its group fits on other disks that are up or down, and otherwise asks the trash before it gives `ENOSPC`.
  The client gives up by itself only after 120 more refusals at which no member was short of space.
- **Failed attempt.** The first fix tested the pool of the group instead of that of the full member, and the script still failed. The second took a refusal from before a long wait at the leader for a recent one, and failed when the disk returned.
- **Elsewhere.** An overwrite on full hard disks failed in the same way.
- **Tests.** `SpareServerTest.OverwriteWaitsForTheDiskThatHasSpace` and `limits/overwrite_fails_while_hard_disk_is_down`.
- **Cost.** Such a write waits until the disk returns or is removed, or until its timeout.

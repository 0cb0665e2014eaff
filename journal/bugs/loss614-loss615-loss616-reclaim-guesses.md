# LOSS614, LOSS615, LOSS616: the early reclaim deleted far more trash than any disk needed

- **Found by** model testers.
- **How it showed.** The whole trash went while the emptier servers were down for seconds (LOSS614), when one `--servers` layout was full (LOSS615), or for a deficit of 2 MiB after sparse files or a killed writer (LOSS616).
- **Cause.** The reclaimer summed only the disks that were up, over all pools. It took a migrated file to be on every disk, credited each file's size, and multiplied its budget by four whenever a pass gained little.
- **Fix.** [It is replaced](../trash.md#space). Each pool is measured, and an offline disk can only lower its deficit. The disks say how many bytes each file holds, a file goes only if it has bytes on a disk that lacks space, and a pass stops at the deficit.
- **Tests.** `TrashReclaimerTest`, `TrashReclaimScenario`, `FileMeasurerTest`, and the nine scripts of these ids.
- **Cost.** One new request to the disks. A disk reads its chunk directory in memory once for about 400 migrated files; passes for which nobody waits pause nine times as long as they ran, up to a minute. Not measured on large disks.
- **Not covered.** A new leader does not know the deletions in progress, so an election can free one deficit twice. `trash list` still shows a lower bound for the size of a killed writer's file.

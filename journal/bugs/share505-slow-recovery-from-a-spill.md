# SHARE505: a job stays slow after it has spilled to nearly full hard disks (open)

- **Found by** the [soak](../soak.md). After a fault the checkpoint ran at 20 to 100 MiB/s instead of 260, and requests waited for up to 9 s, until its files were deleted.
- **Cause.** If migration stops for 2 s, a job spills. Spilled data takes two copies instead of 1.5 with 4+2, and `JudgeObject` leaves it on the hard disks until it is cold (`cold_age_s`, 10 minutes).
  If the extra copies take the remaining space, new chunks are refused, flash cannot drain, and the job is paced and spills again. A job that keeps writing can then get `ENOSPC` for data that would have fitted.
- **Test.** `KnownIssueJobStaysSlowAfterASpillToNearlyFullDisks`, in virtual time. Six servers have a hard disk of 48 MiB and 16 MiB of flash each. A job writes 26 files of 4 MiB, pauses for 30 s, and writes 14 more.
  The slowest of those 14 takes 2 ms, or 650 ms if migration was blocked during the first 26. The test also checks that chunks are refused, and that deleting the 26 files ends the slowdown.
- **A first test did not show it.** It deleted one old file for each new one. That freed spilled data all the time, and the job recovered within half a rotation. The soak frees half of its checkpoints' space at once, and only after the next is complete.
- **Not tried.** Encoding spilled data early when the hard disks are short of space. That needs room for the chunks before the copies go, and takes disk time from a job that is already late.

# HANG40: a hung replacement blocks reads

Found by a model tester.

**How it showed.** One member died, the other restarted, and the disk of the replacement hung. Reads waited for 31 s.

**Cause.** Since the fix of [WRONG23](wrong23-read-write-vanishes.md), the only full copy sends a write that may be uncommitted to the replacement before a read shows it.
It knew only in memory which writes those are, so after a restart it copied each MiB before its first read.

**Fix.** The only full copy logs a `CommittedVersionsRecord` at the start of its epoch, and at most once a second while writes commit. It reads the record after a restart.
An older record is still true, so an old image or a lost tail only causes more copies.

**Tests.** `RestartTest.RestartedSurvivorServesCommittedWritesWithoutItsReplacement`; `test_hung_replacement_blocks_reads.py` now reads in 0.1 s.

**Cost.** A new record and manifest field in disk format 3, and one record a second for each degraded group that is written.

**Limit.** A write that was in progress at the failover, or within a second of the restart, still needs its second copy before a read, so that read waits until the hung disk
is offline. So does every first read after `disk accept-loss` for a group that had two full copies. Serving them at once would bring back WRONG23.
`KnownIssueReadOfAWriteInDoubtWaitsForTheReplacement` shows the wait, with a replacement that answers no copy.

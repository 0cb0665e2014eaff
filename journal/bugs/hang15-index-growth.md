# HANG15: a write could wait for ever on a full disk

- **Found by** a model reviewer. In the simulator, 3,000 concurrent writes of 8 bytes on a nearly full disk never ended.
- **Cause.** A write reserved only its payload, but its index entries count for several hundred bytes. Once they had used up the store's reserve, the
  copies were retried for ever.
- **Fix.** A write reserves at least 2 KiB.
- **Tests.** `FullDiskTest.TinyWritesThatFillTheDisksAreRefusedAndNeverWait`.
- **Cost.** Fewer tiny writes are in flight on a nearly full disk.
- **Remaining.** A retried write still reserves nothing on a member that joined after its first attempt. It cannot be refused, because it may have
  taken effect, so it waits while no disk has space for its second copy.
  `FullReplacementTest.KnownIssueRetriedWriteWaitsWhileNoDiskHasSpace` shows it with a write of 32 MiB, and is expected to fail. One of 4 MiB succeeded.
- **Failed attempt, undone.** A retry reserved space like a new write, and a full replacement refused it with `ENOSPC`. Of 32 writes of 1 MiB, 30 then still waited after 5 minutes, and 22 without the change.
  Another client could already read 23 of the 30, so `ENOSPC`, which means that the unit is on no disk, would have been a wrong answer for them.

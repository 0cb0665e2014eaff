# HANG6: a pause took healthy disks offline, and a real hang went unnoticed

- **Found by** a model tester. After 35 s of SIGSTOP the disks stayed offline. A hung superblock write blocked writes for good, and reads past the end
  of a file waited 30 s for a hung primary.
- **Cause.** The timeout compared clock times, and saw only the scheduler's operations. Only the primary served a range with a hole.
- **Fix.** `MonitoredDevice` sees every operation and counts timer expirations, so a pause is one tick. A secondary serves holes (see WRONG17).
  That passed once and then failed under load, because the hung disk deferred further reads, and a deferred read is never hedged. A disk that has
  stalled for 1 s now refuses reads that another member can serve (`ReadsThatAHungDiskWouldDeferGoToTheOtherMember`).
- **Tests.** `DiskFaultTest.PauseOfAServerIsNotAHungDisk`, `HungSuperblockWriteTakesTheDiskOffline`,
  `DiskThatCannotReadGoesOfflineAndDelaysNoReadOfTheEnd`.
- **Cost.** One more callback for each device operation. Not measured.
- **Reads of recent writes.** The secondary refers such a read to the primary, and the client never hedged that attempt, so it took 4 s. It is now hedged after 0.5 s,
  when the secondary knows of the commit. Test: `DiskFaultTest.ReadOfARecentWriteIsHedgedBesideAHungPrimary`.
- **Remaining.** A read of an object that does not exist still needs the primary. In 4 of 10 runs of the tester's script on a loaded machine, some reads
  took 4 s before this change. That cause was not traced.

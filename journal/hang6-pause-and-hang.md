# HANG6: a pause took healthy disks offline, and a real hang went unnoticed

- **Found by** a model tester. After 35 s of SIGSTOP the disks stayed offline. A hung superblock write blocked writes for good, and reads past the end
  of a file waited 30 s for a hung primary.
- **Cause.** The timeout compared clock times, and saw only the scheduler's operations. Only the primary served a range with a hole.
- **Fix.** `MonitoredDevice` sees every operation and counts timer expirations, so a pause is one tick. A secondary serves holes (see WRONG17).
- **Tests.** `DiskFaultTest.PauseOfAServerIsNotAHungDisk`, `HungSuperblockWriteTakesTheDiskOffline`,
  `DiskThatCannotReadGoesOfflineAndDelaysNoReadOfTheEnd`.
- **Cost.** One more callback for each device operation. Not measured.
- **Remaining.** A read of a write that the secondary does not know as committed, or of an object that does not exist, still needs the primary.

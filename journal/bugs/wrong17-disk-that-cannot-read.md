# WRONG17: a disk that could not read stayed online

- **Found by** a model tester. Reads that passed the end of a file got `EIO` beside an intact copy, and `fsck` and `status` found nothing.
- **Cause.** Only the primary served a range with a hole. A repair was never read back, and read errors affected nothing.
- **Fix.** A secondary serves such a range once the end of the object is committed. A disk whose reads all fail goes offline after 30 s (see LOSS14).
  A scrub reads its repairs back, and `status` warns of read errors.
- **Tests.** `DiskFaultTest.DiskThatCannotReadGoesOfflineAndDelaysNoReadOfTheEnd`.
- **Cost.** Writes to such a disk's groups wait until it is offline. A scrub reads a range with repairs twice.

A model tester still got `EIO` from a disk that is a file, for a growing file. The probe took an unwritten block for a working disk (see LOSS14), and
the client gave up after four replies of the primary while the secondary referred it there. A member that has fetched an intact copy and cannot read
it back now returns a retryable error. Test: `test_unreadable_disk_file_gives_eio.py`.

# LOSS13: the placeholder of a lost index page hid a newer write or truncation

- **Found by** a model tester. An acknowledged overwrite, or `O_TRUNC`, was undone when the other member returned.
- **Cause.** The first attempt failed on the lost page, but recorded its request or raised the generation. The retry then reused a version below the
  placeholder's, or was taken as done.
- **Fix.** A change starts only while the primary has the page, so a lost page records no attempt. A retry whose first version is hidden by a
  placeholder fails with `EIO`. A record that is replayed onto a lost page changes its digest and its end, so an older copy cannot restore it.
- **Tests.** `RepairTest.OverwriteOfALostPageDuringAFailoverIsKept`, `TruncationOfALostPageDuringAFailoverIsKept`;
  `StoreDamageTest.LostPageAccountsForReplayedWrites`.
- **Cost.** Truncations of such an object wait for the second copy, as writes did.

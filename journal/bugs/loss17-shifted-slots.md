# LOSS17: a shifted list of disks removed a healthy disk

**Found by** a model tester. After an edit of `disks`, a disk that opened late was removed for good. After a restore, its data was
lost too.

**Cause.** A disk that was down and unused was removed, and then retired itself, once a disk with a higher id had its slot.

**Fix.** That removal is now provisional: the disk is active again when it returns, and only a drain retires it. No disk is
removed before `metadata attach`, because a restored map does not know which disks hold data.

**Test.** `DiskWhoseSlotWasTakenIsActiveWhenItReturns`, `RestoredMapRemovesNoDiskBeforeTheAttachment`.

**Cost.** One flag for each disk in the map.

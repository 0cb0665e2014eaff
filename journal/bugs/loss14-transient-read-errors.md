# LOSS14: half a second of read errors freed intact data

- **Found by** a model tester. While one server was down, 0.5 s of read errors on its partner left a third of the files with `EIO`.
- **Cause.** A page that failed two reads in a row was freed with its data. The cleaner replaced a block that failed with zeros.
- **Fix.** `MonitoredDevice` probes three other blocks after a read error. While none is readable the read waits, and after 30 s the disk goes offline
  and accepts no write. If only some blocks fail, the page loader and the cleaner repeat their reads for 10 s.
- **Tests.** `DiskFaultTest.TransientReadErrorsOfTheOnlyCopyLoseNothing`; `StoreDamageTest.CleanerWaitsForTransientReadErrorsToEnd`.
- **Cost.** Bad sectors in a page and its parity delay the object for 10 s, and the disk's other writes too if a write needs that page. A bad sector
  delays the cleaner by 10 s.
- **Remaining** (LOSS723, `DiskFaultTest.KnownIssueLongReadErrorsOfTheOnlyCopyLoseItsIndexPage`). An index page, or a block that the cleaner moves, counts as lost if it fails for over 10 s while the rest of the disk works.
  Waiting without a limit would stop the disk's log behind one bad sector, and a longer limit only moves the boundary. A fix would keep the page's zones allocated, and let the disk restore its own placeholder
  as a former member does. That needs two versions of one object in the index, and was not tried.

A model tester found two more bugs in this fix.

- **A restart during the retries destroyed the intact copy.** A secondary stayed synced for the 10 s, so a restart of the primary made it the only
  source, and its placeholder replaced the primary's copy (see LOSS12). A member now reports damage at the first failed load, and reports no finished
  backfill until the retries end. Cost: a transient error of a page and its parity causes a failover. Test:
  `RepairTest.PrimaryThatCrashesDuringTheSecondarysPageRetriesKeepsItsCopy`.
- **A disk that is a file still lost pages.** The probe read an unwritten block, which the file system answers without its device. A block of zeros
  outside the superblock no longer counts as readable. Test: `test_link_reset_of_disk_file_loses_data.py`.

# LOSS20: a disk with a label in its last sectors was formatted

- **Found by** a model tester. A disk of 64 MiB + 1 KiB with a RAID label in its last KiB was taken as blank.
- **Cause.** The size was rounded down to 4 KiB before the check.
- **Fix.** Opening a device reads the partial last block, and the store formats only if it is all zeros.
- **Tests.** `UringDeviceTest.ReportsDataInAPartialLastBlock`; the tester's `test_disk_with_data_in_last_sector_is_formatted.py`.
- **Cost.** None.

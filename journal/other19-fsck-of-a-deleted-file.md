# OTHER19: fsck reports a deleted file after a restore

Found by a model tester.

**How it showed.** After `rm` of a file that had grown since the backup, `fsck` reported differing copies of it.

**Cause** (read, not traced). `TruncateIfUnused` leaves an empty object that no layout names, and a deletion reaches only the disks of the layout's groups.

**Fix.** None has been tried.

**Test.** `test_fsck_reports_deleted_restored_file.py`, which is expected to fail.

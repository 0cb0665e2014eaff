# WRONG43: a read into a mapping failed for another process's lost lock

- **Found by** a model tester, in the unreleased fix of LOSS8. After a session expiry, a process without locks got `EIO`.
- **Cause.** The mount wrote the data to the mapped file through the oldest handle that was open for reading and writing.
- **Fix.** It prefers a handle that the reading process has opened, and then one without a lost lock. It also verifies that process's own locks, as for a `write`.
- **Test.** `test_read_into_mapping_ignores_lost_lock_of_other_process` in `test_mount_data_races.py`.
- **Cost.** One more read of /proc for such a read. Not measured.

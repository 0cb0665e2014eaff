# OTHER19: fsck reports a deleted file after a restore

Found by a model tester.

**How it showed.** After `rm` of a file that had grown since the backup, `fsck` reported differing copies of it.

**Cause.** The restored layout lacks the later segments, and a deletion reaches only the disks of the layout's groups. The other copies stay until the scan for orphans.

**Fix.** `fsck` asks the leader whether the file exists before it reports differing copies. Sending each such deletion to all disks was rejected, because every disk would keep its tombstone.

**Test.** `test_fsck_ignores_the_forgotten_segments_of_a_deleted_file`.

**Cost.** One request for each object whose copies differ.

# OTHER10: segments from after a backup kept their space

**Found by** a model tester. After a restore, the disks kept a file's later segments, even once it was truncated.

**Cause.** The restored layout does not name them, and the scan for orphans asked only whether the file exists.

**Fix.** Primaries report their objects with data in sealed groups, and the leader truncates those that no layout names.

**Test.** `test_restored_files_get_their_size_and_lose_their_later_segments`.

**Cost.** After a restore, one pass over a disk's directory at each of its starts. Not measured.

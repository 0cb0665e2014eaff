# HANG710: readers waited for good after a rename or `chmod`

Found by a model tester, in an unreleased fix of SEC602. That fix was [undone](SEC601-SEC602-dead-bytes-in-bases.md).

**Test.** `permissions/rename_of_sparse_file_blocks_readers`.

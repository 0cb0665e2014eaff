# WRONG25: a directory with files stays empty on one node

**Found by** a model tester. One node renamed `staging` onto `output` while another moved `output` to `archive`. The first node then listed `archive` as empty.

**Cause.** After a successful `rename` or `rmdir`, the kernel marks the directory that it had looked up as `S_DEAD`. The request held only names, so the leader
did not notice that the name no longer led to that directory.

**Fix.** `RenameRequest` and `RemoveRequest` have an appended field, `expected_directory`. If that directory exists under another name, the leader changes nothing and
answers `kStaleHandle`, and the kernel repeats its lookups once. A second such move during one call gives `ESTALE`. A leader of an earlier release ignores the field.

**Test.** `test_directory_survives_call_that_races_with_its_move` in `tests/integration/test_mount_namespace.py` stops both calls between the lookup and the request.
It showed that `rmdir` had the same bug.

**Cost.** 8 bytes in each request.

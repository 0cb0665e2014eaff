# WRONG70: `../..` stays old after a move into a directory that another node has renamed (open)

- **Found by** a model tester. Node b called `stat` on `old`, node a renamed it to `new`, and the same thread on b moved `job` to `new/job`. A later write to `../../result` replaced an unrelated file.
- **Cause.** Read, not traced: an intermediate component of the path gets the rename's alias (`path_walk.cc`).
- **Test.** `test_rename_into_renamed_directory_uses_alias.py`, which is expected to fail.

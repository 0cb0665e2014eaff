# WRONG71: racing moves of a directory give `ESTALE` in place of `ENOENT` (open)

- **Found by** a model tester. Nodes moved one directory back and forth between two parents, and 8 of about 1,900 renames failed in that way.
- **Cause.** Not traced.
- **Test.** `test_racing_directory_moves_give_estale.py`, which is expected to fail.

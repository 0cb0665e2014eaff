# OTHER706: files of an earlier directory of the same name could not be restored

- **Found by** a model tester, in the fix of SEC603. `trash restore` advised a rename, and refused again after each.
- **Cause.** It always restored the latest directory of a path. If that gave more access than the file's own, the leader refused the file.
- **Fix.** It restores the directory that held the selected entries, or the latest of several. If that one has been restored before, a later removal that has not goes first, because it may be the restored copy.
- **Test.** `test_files_of_earlier_directory_cannot_be_restored.py`.

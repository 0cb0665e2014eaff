# LOSS56: fsspec's `put` or `get` of a mounted file onto itself emptied it

- **Found by** a model tester, as a lead that a model developer reproduced. `get` reported success, and `put` never returned.
- **Cause.** fsspec's `put_file` and `get_file` truncate the destination before they read the source. `put_file` then reads until it has the old size.
- **Fix.** Both raise `shutil.SameFileError` if the two paths have the same inode number and change time. A `get_file` of a missing file now also fails before it truncates the local one.
- **Test.** `test_fsspec_transfer_of_mounted_file_onto_itself_is_refused`.
- **Cost.** One more metadata request for each file whose local path exists.

# SEC10: fsspec's `mv` of a pattern exposed the files of a private directory

- **Found by** a model tester. `mv("/runs/*/*.nc", "/archive/")` created the copy of a directory of mode 0700 with mode 0755.
- **Cause.** `mv` created all missing parents with the default mode.
- **Fix.** A parent below the named destination gets the owner, group, mode and ACLs of its source, and full access for its owner.
- **Tests.** `test_fsspec_mv_of_pattern_keeps_permissions_of_directories`, and the tester's `mount/fsspec_mv_of_pattern_exposes_files`.
- **Cost.** About ten more metadata requests for each created directory.

# fsspec's `mv` into a project made a private directory readable

- **Found by** a model tester. A directory with mode 0700 arrived with 0755.
- **Cause.** After `EXDEV`, `mv` made the new directory with the default mode.
- **Fix.** It is private while the entries move, and then gets the source's mode, and its group and owner if the caller may set them.
- **Test.** `test_fsspec_mv_into_project_keeps_permissions`.
- **Cost.** Five more requests for each such directory.
- **Not covered.** The directory's ACLs and extended attributes are not copied, because the Python client has no call for them.

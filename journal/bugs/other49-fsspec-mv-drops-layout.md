# OTHER49: fsspec's `mv` into another project dropped a directory's layout

- **Found by** a model reviewer. Files that were created in the moved directory no longer had its stripe or servers.
- **Cause.** Such a directory is created anew, and inherited the layout of its new parent.
- **Fix.** `fairfs_copy_permissions` also copies a layout, if the source has one.
- **Test.** `test_fsspec_mv_into_project_keeps_layout`.
- **Cost.** Up to two more requests for each directory. A layout that `layout set` would now refuse fails the move with that error, before any entry of that directory has moved.

# SEC8: fsspec's `mv` into a project made a private directory readable

- **Found by** two model testers. A directory with mode 0700 arrived with 0755.
- **Cause.** After `EXDEV`, `mv` made the new directory with the default mode.
- **Fix.** Before any entry moves, `fairfs_copy_permissions` gives it the source's mode, ACLs and user attributes, and its group and owner if the caller may set them.
- **Tests.** `test_fsspec_mv_into_project_keeps_permissions`, `test_fsspec_mv_into_project_keeps_acls` and `test_fsspec_repeated_mv_into_project_keeps_permissions`.
- **Cost.** Seven or more further requests for each such directory, and one more function in the C interface.
- **Failed attempt.** The first fix copied only the mode, after the entries had moved. That granted an ACL's mask to the group, and a `mv` that was repeated after `EDQUOT` left mode 0700.

# WRONG36: a user's own mount makes requests without the user's groups

**Found by** a model tester. Below a directory of mode 2770, a replaced symlink gave `EACCES`, and `getcwd` gave `ENOENT` after a rename.

**Cause.** The mount's own requests carried only its uid and gid.

**Fix.** `BuildDaemonContext` adds the process's groups, and a user's mount pins an inode with the caller's credentials.

**Tests.** The tester's `test_own_mount_loses_working_directory.py` and `test_own_mount_refuses_symlink_in_group_directory.py`.

# OTHER5: remount runs the old program after a symlink has changed

**Found by** a model tester, who pointed the symlink of the program at a new release. `remount` succeeded, and the old release ran.

**Cause.** The mount kept the resolved `/proc/self/exe`.

**Fix.** It keeps the path given to `execve` (`AT_EXECFN`), made absolute. A mount that an earlier release started has only the resolved path.

**Test.** `test_upgrade_follows_changed_symlink` in `tests/integration/test_mount_restart.py`.

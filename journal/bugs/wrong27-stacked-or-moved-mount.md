# WRONG27: a stacked or moved mount gave a false end of file

**Found by** a model tester. A second `mount -a` stacked another mount, and `sendfile` of a running job then ended at the file's old size.

**Cause.** `mount` recognizes a mounted entry by its source, which was the cluster's name and not the cluster file, and `fairfs mount` did not
check. The agent sets the kernel's size by a lookup below the mount's first path, which then led elsewhere.

**Fix.** `mount.fairfs` names the cluster file as the source, and `fairfs mount` refuses a fairfs mount point. The agent identifies its mount by
device number. Root's agent looks up in a detached copy (`open_tree`), which does not make the mount busy. That copy keeps the connection alive, so the agent
watches the mount table and drops it once the mount is unmounted and has no open file. Another user's agent follows the path in the mount table. After `SIGTERM`, a mount
unmounts only itself.

A file can still be opened in a lazily unmounted mount after the agent has dropped its copy. The agent then reaches the mount through the working directory or a directory
descriptor of one of the last 64 processes that opened a file, in `/proc`. It keeps no reference, so the mount still ends with its last user.

The lookup still failed, and `sendfile` gave `EIO`, if those processes had no directory left in that mount and the file's openers
[no descriptor](wrong57-seek-end-after-lazy-unmount.md), or in a user's covered mount. A read that would fail now first waits up to 0.5 s for a probe through its caller's descriptor
(`test_file_grows_after_its_opener_has_left_the_unmounted_mount`). A page fault does not wait for it.

**Remaining.** `proc_pid_get_link` (fs/proc/base.c) refuses the descriptors of a process that the agent may not trace, so such a caller still got `EIO`.
Without a path, root's agent now makes a detached mount of its own connection for each lookup (`fsopen`, since Linux 5.14), wherever other mounts remain
(`test_untraceable_sendfile_succeeds_in_unmounted_mount`). A user's agent may not, so its covered mount keeps the fault (`test_untraceable_sendfile_succeeds_in_covered_mount`, expected to fail).

A second tester showed the same cause with a relative mount point whose path was later removed (WRONG38), and with a user's `umount --force`, which only
detached the mount and failed no call (OTHER13). A mount that its agent can no longer reach after an unmount now ends.

A third tester found three faults in this fix:

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `remount` from the previous release deadlocked if the mount point was a symlink to `directory/` | `realpath` sent a request to the mount before that served | The path is resolved with `readlink` alone |
| `EIO` from `sendfile` in a user's mount after the rename of a parent directory | The mount table raises no event for a rename | A failed lookup reads the table again |
| `EIO` from `sendfile` in a bind mount after the first mount point was removed | Only entries of the root counted as mounted | Root's agent keeps its copy while any entry remains. An entry in another mount namespace is not seen |

**Tests.** `tests/integration/test_mount_point.py` and `test_own_mount.py`. The `remount` test runs only if `FAIRFS_PREVIOUS_BUILD` names a build of that release.

**Cost.** `df` shows the cluster file for a mount from `fstab`. Each agent reads the mount table when that changes; not measured.

**Undone attempt.** In ba70e09, a read of the last page waited for a probe through its caller's descriptor, and that test passed. The commit was undone whole for the regressions under [LOSS47](loss47-store-after-read.md), and this part was then restored alone.

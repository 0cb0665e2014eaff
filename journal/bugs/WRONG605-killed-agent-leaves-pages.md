# WRONG605: a killed agent leaves stale pages

**Found by** a model tester. After `SIGKILL` of `fairfs mount-agent`, a mapping and `sendfile` returned old data.

**Cause.** The mount ended and closed its session, and left the drop of its pages to the agent's shutdown, which never ran.

**Fix.** The mount starts another agent for the shutdown, and waits for it before it closes the session. The daemon cannot make those calls itself, because they can block unkillably.

**Test.** `mount/killed_agent_leaves_stale_pages`. The fix costs nothing.

**`fairfs umount --force`** aborted the connection first. It now announces that by a `getxattr` that needs no server, and the mount ends and drops its pages before it replies.
The attribute is in the `trusted` namespace, so the kernel requires `CAP_SYS_ADMIN`; a first version accepted any caller with uid 0. A paused mount delays the command by 2.6 s.
The helper `umount.fuse.fairfs` makes `umount -f` run that command. The tests are `mount/aborted_mount_leaves_stale_pages` with `--force` and `--system-force`.
A tester found that the mount ignored the announcement through a subdirectory's bind mount. It now accepts any inode, and the command checks by `statx` that the path is a mount point,
which for such a bind mount needs Linux 5.8 (`mount/forced_umount_of_bind_mount_leaves_stale_pages`).

**Open.** The pages stay if both processes are killed at once, since no process is left to drop them, or after `umount2(MNT_FORCE)` or an abort in `/sys/fs/fuse`. Those send no request, and no notification drops a page afterwards.

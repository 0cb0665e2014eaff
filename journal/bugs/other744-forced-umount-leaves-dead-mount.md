# OTHER744: `fairfs umount --force .` left a dead mount

- **Found by** a model tester, in a review of the fix of [WRONG605](WRONG605-killed-agent-leaves-pages.md). For `.`, `MOUNT/.` and `MOUNT/directory/..` the command exited with 1, and the mount stayed in the table.
- **Cause.** The announcement ends the mount, and `umount2` then resolved the same path through it.
- **Fix.** The command opens the path once with `O_PATH`, which sends no request for a plain mount point, and uses that descriptor's link in /proc for both calls. If /proc is that of another PID namespace, it still uses the given path.
- **Test.** `mount/forced_umount_leaves_dead_mount`. The fix costs nothing.

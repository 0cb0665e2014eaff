# WRONG37: a user's own mount misses a truncation through a second hard link

**Found by** a model tester: after `readlink(a)` and `truncate(b)`, a mapping and `sendfile` kept the old data.

**Cause.** A mount that may not trace the caller must assume a rename, and so gave `b` an alias node. The kernel truncated only that inode.

**Fix.** A truncation of an alias gives `ESTALE`, as an open does, and the kernel repeats it with the real node.

**Test.** The tester's `test_own_mount_misses_truncation_of_hard_link.py`.

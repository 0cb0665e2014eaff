# WRONG24: locks on a directory succeed on two nodes

**Found by** a model reviewer, in the manual's limits.

**Cause.** `fuse_dir_operations` in fs/fuse/dir.c has neither `.lock` nor `.flock`; only `fuse_file_operations` in fs/fuse/file.c has them. Without them,
`vfs_lock_file` and the `flock` system call in fs/locks.c use the node's own lock table. The kernel sends no request, so a FUSE file system can neither
answer nor refuse. It sees only the `FUSE_OPENDIR`, which is the same as for a listing.

The system call is `if (fd_file(f)->f_op->flock) ... else error = locks_lock_file_wait(fd_file(f), &fl);` in Linux 6.12, and a second reader has checked it against
the kernel's patches. A FUSE directory always gets `fuse_dir_operations`.

**No fix is possible** without a change to the kernel. `test_directory_lock_excludes_another_mount` is expected to fail.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that neither `flock` of a directory nor `getcwd` sends a request.

# WRONG28: ESTALE for a removed FIFO or directory, and ELOOP after a swap

**Found by** a model tester: `cat` of an unlinked FIFO and two concurrent `rm -rf` gave `ESTALE`, and a relative path gave `ELOOP` after another node had moved a
directory below its former child.

**Cause.** Only handles keep a removed inode on the servers, and the kernel sends no open for a FIFO or a working directory. For `ELOOP`, the kernel's entry of
the working directory was still below its old parent.

**Fix.** `DirectoryTracker` keeps the last attributes of each directory and special file until the kernel has forgotten all references. After a removal they answer
`getattr` and `setattr`, with a link count of 0. A lookup in a removed directory, and its listing, give `ENOENT`. The `ELOOP` ends with the check of the location in
[WRONG15](wrong15-old-mode-or-parent.md).

**Tests** in `tests/integration/test_mount_namespace.py`: `test_removed_fifo_keeps_attributes`, `test_removed_directory_is_empty`, `test_directory_moves_below_its_former_child`.

**Cost.** Memory for one set of attributes for each directory in the kernel's cache; not measured.

**Still open.** A removed regular file that only a bind mount or `O_PATH` refers to gives `ESTALE` (`test_bind_mounted_file_survives_its_removal`, expected to fail).
FUSE has no request for either: `do_dentry_open` returns before `f_op->open` for `O_PATH`, and a bind mount only takes a reference to the entry. The mount would
have to hold a handle for every file in the kernel's cache, which would keep removed files' space without limit.
An attempt opened a handle in each lookup and closed it at the kernel's forget. That test then passed. It was undone, because each first lookup became a metadata change,
and another node's removal frees no space until this kernel forgets the file.

**Across a `remount`,** the attributes are now saved (`test_removed_fifo_keeps_attributes_across_restart`).

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that an open with `O_PATH` sends no `FUSE_OPEN`.

# WRONG24: an old getcwd, and a false ENOENT

**Found by** the developers, who listed both as limits in the manual.

**False `ENOENT`.** A call on a directory or FIFO that other clients replaced twice during the call failed, because the kernel repeats a walk only once. `stat`, `chmod`,
`chown` and `utimensat` now act on the replaced inode, as on a local file system ([WRONG28](wrong28-removed-and-swapped-directories.md)).
The test is `test_path_exists_while_another_client_replaces_it` in `tests/integration/test_mount_namespace.py`. `link`, `statfs` and extended attributes can still give that `ENOENT`.

**`getcwd` stays open.** It is now correct after any use of the renamed directory on the node ([WRONG15](wrong15-old-mode-or-parent.md)), but not before.
`SYSCALL_DEFINE2(getcwd)` in fs/d_path.c calls only `d_unlinked` and `prepend_path`, under `rcu_read_lock`. It calls no operation of the file system, so the mount can neither
answer nor refuse, and the entries' timeouts are not read. No FUSE notification moves an entry: `FUSE_NOTIFY_INVAL_ENTRY` only unhashes it, which turns the old path into a false `ENOENT`.
Only a lookup moves it, and the leader delays lookups of a renamed inode until the notice has been acknowledged. `test_getcwd_follows_rename_without_other_call` is expected to fail.

**Narrowed.** If notices end the leases of a directory and of its parent together, the mount checks the name 0.1 s later, and relocates the entry (`test_getcwd_follows_rename_in_background`).
That costs one request without a lease, for at most 8 directories at a time. A directory or parent whose lease has already ended gets no notice.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that neither `flock` of a directory nor `getcwd` sends a request.

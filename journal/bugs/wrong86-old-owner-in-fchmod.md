# WRONG86: the new owner's `fchmod` gives `EPERM` after another node's `chown` (narrowed)

- **Found by** a model tester. `fchmod` and `futimens` of an open file failed 10 s after the `chown`.
- **Cause** (read, not traced). The kernel's `setattr_prepare` compares the cached uid, and sends no request first. The mount applies a new owner only in a `getattr`.
- **Tests.** `mount/owner_is_refused_after_remote_chown`, and `test_new_owner_changes_mode_through_descriptor`, whose case for a directory is expected to fail.
- **Failed attempt, undone.** Once a second the mount looked up each open file under a lease, and applied a changed owner. The script passed, but not without its delay after the `chown`.
  Every change of an open file's inode would also have waited for each node that has it open.
- **Rejected, on paper.** An inode lease for every open file. Each open, close and report of a writer changes the inode, so each would wait for every node that has the file open, and a contended inode gets no lease.
- **Fix for regular files.** If root sets the owner of a file that another client may have open, the leader sends every mount a notice with the new owner. A mount that has the file open acknowledges once its kernel has applied it.
  The leader has no index of a file's readers, and such a `chown` is rare. `cp -a` and `tar` send no notice, because their own descriptor is the only one.
- **Still open** for a directory, which has no handle, so each directory of a `chown -R` would wait for all mounts. Also for a mount that has no leases at the time. No owner in its kernel is right for every caller then.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that `fchmod` gives `EPERM` without a request, also after `FUSE_NOTIFY_INVAL_INODE`. In Linux 6.12, `fuse_do_setattr` skips that check only without
`default_permissions`, which `FUSE_POSIX_ACL` implies.

# WRONG86: the new owner's `fchmod` gives `EPERM` after another node's `chown` (open)

- **Found by** a model tester. `fchmod` and `futimens` of an open file failed 10 s after the `chown`.
- **Cause** (read, not traced). The kernel's `setattr_prepare` compares the cached uid, and sends no request first. The mount applies a new owner only in a `getattr`.
- **Test.** `mount/owner_is_refused_after_remote_chown`, which is expected to fail.
- **Failed attempt, undone.** Once a second the mount looked up each open file under a lease, and applied a changed owner. The script passed, but not without its delay after the `chown`.
  Every change of an open file's inode would also have waited for each node that has it open.
- **Not tried.** The mount would have to keep an inode lease for every open file, and apply the new owner before it acknowledges the notice. A notice does not carry the owner.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that `fchmod` gives `EPERM` without a request, also after `FUSE_NOTIFY_INVAL_INODE`. In Linux 6.12, `fuse_do_setattr` skips that check only without
`default_permissions`, which `FUSE_POSIX_ACL` implies. So the only fix is the untried one above.

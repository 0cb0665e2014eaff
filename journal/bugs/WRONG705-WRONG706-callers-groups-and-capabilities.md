# WRONG705 and WRONG706: the leader denied what the kernel had granted

- **Found by** a model tester. A caller outside the mount's PID namespace could not read its group's file, and its `chmod` dropped the set-gid bit. Root of a user namespace, and a user with `CAP_DAC_READ_SEARCH`, got `EACCES`.
- **Cause.** The leader repeats the kernel's check with the uid, the gid and the groups from `/proc`. The kernel sends pid 0 for a caller outside the namespace, and the credentials had no capabilities.
- **Fix, capabilities.** The mount sends the effective set with the ids that the caller's user namespace maps, and the leader applies Linux's rules. Without a key, only the two DAC capabilities count, for the user's own inodes.
- **Fix, groups.** No interface gives the groups of pid 0. A mount with a key marks them as unknown, and the leader then grants what some group would get, because the kernel has checked the real ones.
  The kernel has not checked a file that a create finds, so that gets no such grant, and the mount makes the kernel repeat its lookup.
- **Rejected.** Skipping the leader's check for these callers: any user gets capabilities with `unshare`, and another node can change a name or an owner after the kernel's check. The user database lacks the groups that a container runtime adds.
- **Tests.** `test_mount_drops_groups_outside_pid_namespace.py`, `test_mount_ignores_process_capabilities.py`, and three cases of `AccessRulesTest`.
- **Cost.** Each request is longer by an empty mask, two empty lists and a flag. A request of a non-root caller with capabilities reads four more files in `/proc`.
- **Reopened.** The grants for `chgrp`, `link` and a file's set-gid bit caused SEC703, and were withdrawn.
- **Fix, for those three.** The mount records every mode, uid and gid that the kernel may have for an inode. It adds a group to the request only if the kernel's check proves it for all of them:
  a `chgrp` to none of those gids, or a set-gid bit or a link with only one. The reply to a file's `setattr` replaces the record, unless the reply to its creation may still be applied.
  `test_mount_checks_groups_outside_pid_namespace.py --privileged` shows it, and SEC703's script still passes. It costs a table entry for each directory and symlink too.
- **Still open** while the record has several gids or is unknown: after a `remount`, after another node's `chgrp`, and for a directory's former group (`--former-group`).
- **Limit.** The capabilities of a caller outside the namespace are invisible too. A regular file that it creates or gives an ACL loses a supplementary group's set-gid bit, because not every kernel checks that.
  Only uid 0 creates device nodes, and keeps set-id bits when it writes.

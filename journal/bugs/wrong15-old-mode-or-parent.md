# WRONG15: the kernel keeps an old mode or parent, or gives ESTALE for a moved directory

**Found by** model testers, in four forms. The tests are in `tests/integration/test_mount_namespace.py`.

| Form | Cause | Fix | Test |
| --- | --- | --- | --- |
| `stat` shows a mode from before a `chmod`, just after a first lookup | The notice's invalidation found no kernel inode, and the lookup's reply then applied its 10 ms timeout | Attributes in a lookup's reply have no timeout | The tester's `test_first_lookup_keeps_old_directory_attributes.py` |
| Permission checks use the old mode while the node writes the file | `fuse_change_attributes` (fs/fuse/inode.c) discards a reply that overlaps a write or an invalidation | If the mode, uid or gid of an open file is new, `getattr` waits until the agent has called `chown(-1, -1)`. The mount does not execute that `setattr`, and the kernel always applies its reply | `test_permission_check_follows_chmod_while_file_is_written` |
| `..` is the old parent | The kernel follows its own entries, and only a lookup of the old name moved them | The kernel checks a directory's permissions before it follows `..`. If the change time is new, that `getattr` checks the name, and waits until the agent has looked up the new path | `test_parent_follows_move_on_other_mount` |
| `ESTALE` for a moved directory | `__d_unalias` (fs/dcache.c) fails unless `mutex_trylock` gets `s_vfs_rename_mutex` | The kernel repeats the call once. The first request of that walk, which holds no lock, waits until the agent has looked up the new path | `test_directory_that_another_mount_has_moved_can_be_moved` |

**Cost.** One more kernel request for each lookup, served from the mount's cache. After a `chmod` of an open file, the next `stat` or open waits for the node's running writes of it. The first use of a moved directory lists its ancestors and waits for the agent.

**Regressions of the first fixes**, found by a model tester:

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `setxattr` after `chown` or `chmod` of an open file took 1 s, so `cp -a` took 1 s for each such file | Its permission check holds the inode's lock, and waited for the agent's `chown`, which needs that lock | The reply to the node's own `setattr` counts as applied. After another node's change, `getattr` does not wait if the caller's system call holds the lock | `test_setxattr_after_chmod_does_not_wait_for_timeout` |
| `getcwd` gave `ENOENT` for a moved directory: briefly, or lastingly after a rename had failed with `ESTALE` | The agent dropped the old entry before the lookup's reply. That unhashes an entry that is in use, and only a successful move hashes it again | No entry is dropped; see the fourth form above | `test_getcwd_succeeds_during_lookup_of_new_path`, `test_working_directory_that_another_mount_has_moved_can_be_moved` |

The tester also read that the agent's `chown` would be executed, and clear set-id bits, if the mount could not read `/proc`. The mount now identifies the agent's threads with `tgkill` and signal 0. That has no test.

**Still open.** `__d_unalias` can still give `ESTALE` if the directory moves again during the call, or if another rename on the node takes over 20 s. Dropping the entry had avoided that for a directory that is not in use.
A mount that may not trace the caller cannot read its system call, so there a `setxattr` after another node's `chmod` of an open file still waits 1 s.
Beside another rename on the node, a `getattr` that has waited 20 s gives `ESTALE` in place of the old `..`, and the kernel repeats a path's walk once
(`test_parent_follows_move_during_another_rename[30]`). `..` is still old after 1 s for a caller that may be renaming, or if the listing of the new parent or a directory's lock
takes that long. The wait has a timeout because the caller may hold a lock that the agent needs. The mode is old if a running write holds the inode's lock for over 1 s.
The mode is not refreshed in this way on a read-only mount, for a directory, or after a `chmod` during the file's first open.

**A move below a private directory.** A user's own mount cannot look up that path, so `..` stayed the former parent. The agent now moves the entry into a directory that exists only in
the kernel and gives other callers `EACCES`. Until the path is searchable again, `getcwd` shows placeholder names, and each use of the directory repeats the relocation. The tests are
`test_former_parent_is_unreachable_after_move_into_private_directory` and `test_parent_follows_mode_of_private_directory`.

**Follow-up.** A model tester found that `ls -l` of many moved directories listed their parent once for each. The
recorded name is now tried first. Each moved directory still takes 2 to 4 ms, so that script's ratio to a plain listing varies between 3.7 and 12.7 with the load, and can exceed its bound of 5.
The growth is linear: 500 and 4,000 directories took 0.42 and 2.4 s of metadata server CPU, against 1.2 and 30 s without this fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ESTALE` beside a rename that took over 1 s | The repeated walk stopped waiting for the agent | It holds no lock, so it waits for up to 20 s while the agent gets `ESTALE` | `test_moved_directory_is_found_during_another_rename` |
| An old `..` beside a rename that took over 1 s | The `getattr` stopped waiting for the agent | It waits likewise, unless the caller may be renaming | `test_parent_follows_move_during_another_rename` |
| `ESTALE` for a rename of one moved directory onto another | The kernel's only repetition was spent on the source | The destination then gets an alias node id, so the kernel has no entry to move | `test_rename_of_two_moved_directories` |
| A rename or `mkdir` on a name that another node had vacated took 1 s | The lookup waited for the agent, which waited for the caller's lock | Such a call waits for 50 ms, and the agent finishes after it | `test_reuse_of_vacated_name_does_not_wait_for_timeout` |

The last three need permission to trace the caller (`test_untraceable_rename_of_two_moved_directories`, expected to fail).
Random sequences of 80 calls on two mounts had that `ESTALE` in 2 of 68 runs without the permission, and no failure with it.

A model tester found that `..` of `job` took 1 s and was old after another node's `mv current job/previous; mkdir current; mv job current/`. The agent's lookup of
`current/job` waited for the relocation of the replaced `current`, whose path needs the same entries. The agent's lookups now start that relocation and do not wait for it
(`test_parent_follows_move_into_replacement_of_nested_sibling`).

A path through two moved directories can still give `ESTALE` beside another rename: a model tester's `mkdir` failed in 2 of 8 calls.

**An old `..` after a timeout of 1 s** (`test_parent_follows_move_into_locked_directory`). Only a lookup had marked a move as pending, so a `getattr` that found one gave up with the first attempt.
It now marks the move too, and a search that ends at its limit of attempts leaves it pending. The `getattr` then waits for up to 20 s, and gives `ESTALE` after that. A caller that is renaming, or whose
system call is unreadable, still gets the reply after 1 s, because it may hold the mutex that the relocation needs.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that `..` is the old parent whatever the timeouts, and that a moved directory gives `ESTALE` beside an unrelated rename.
It also shows that a permission check uses the old mode if an invalidation overlaps its `getattr`. Only the reply to a `setattr` is always applied, and that waits for the inode's lock, which the checking caller may hold.

**The link count** is now [refreshed before a removal](wrong95-link-gives-enoent.md).

**The placeholder names** stay by decision, without an attempt. The leader cannot verify that a user's client has a working directory there, so a request for the real names would disclose the names below any private directory to whoever guesses an inode number.

# WRONG95: `link` of a file that was being written gave a false `ENOENT`

- **Found by** a model developer, who traced one error in the script of LOSS60. Another node added a name, and the writing node removed it. Its next `link` failed in 2 of 50 rounds.
- **Cause.** `fuse_change_attributes` discards a reply that overlaps a write, so the kernel's link count stayed 1. `fuse_entry_unlinked` then made it 0, which `vfs_link` refuses without a request.
- **Fix.** After the node has removed or replaced a name of an open file that has another, the next `getattr` waits for the agent's `setattr`, [as after a `chmod`](wrong15-old-mode-or-parent.md).
  The kernel always applies that reply. The permission check of a `link` is such a `getattr`.
- **Test.** `test_written_file_can_be_linked_after_removal_of_remote_link`.
- **Cost.** Until the agent has finished, each `getattr` waits for the node's running writes of the file, for at most 1 s. An untraceable caller's first `fsetxattr` takes that whole second.
- **Limit.** As with an old mode (WRONG15), the count can stay old after that timeout. It also can with `fs.protected_hardlinks=0`, where `may_linkat` makes no permission check.

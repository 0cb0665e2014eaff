# WRONG95: `link` of a file that was being written gave a false `ENOENT`

- **Found by** a model developer, who traced one error in the script of LOSS60. Another node added a name, and the writing node removed it. Its next `link` failed in 2 of 50 rounds.
- **Cause.** `fuse_change_attributes` discards a reply that overlaps a write, so the kernel's link count stayed 1. `fuse_entry_unlinked` then made it 0, which `vfs_link` refuses without a request.
- **Fix.** After the node has removed or replaced a name of an open file that has another, the next `getattr` waits for the agent's `setattr`, [as after a `chmod`](wrong15-old-mode-or-parent.md).
  The kernel always applies that reply. The permission check of a `link` is such a `getattr`.
- **Test.** `test_written_file_can_be_linked_after_removal_of_remote_link`.
- **Cost.** Until the agent has finished, each `getattr` waits for the node's running writes of the file, for at most 1 s. An untraceable caller's first `fsetxattr` takes that whole second.
- **Without a permission check,** as with `fs.protected_hardlinks=0`, the count stayed 0. Before it sends such a removal, the mount now has the agent look the file up. The caller holds the file's lock, so no write
  overlaps that reply. The test asserts the kernel's count, and failed before. It costs one call of the agent for each removal of a name of a file that has another and is open for writing on the node.
- **Limit.** The count can still be 0 if that call takes over 1 s, or if another node adds the second name during the removal.

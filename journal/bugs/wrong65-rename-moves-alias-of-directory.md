# WRONG65: after a successful rename, `..` stayed a former parent

Found by a model tester.

**How it showed.** A thread called `stat` on a directory, another node moved it, and the same thread then moved it again with `renameat`. That took 2 s. Afterwards a write
to `../result` replaced a file in the original parent, and a second `renameat` gave `ESTALE`.

**Cause.** A rename's destination gets an alias node id if it is the inode of the preceding lookup. That lookup can belong to the thread's previous call, so the source
got the alias. The kernel moved the alias, and the mount recorded the real entry as moved.

**Fix.** A directory gets that alias only if both names have the same parent. Otherwise the kernel cannot move its entry and repeats the call, so no alias is needed.
After a rename of any directory that has had an alias, the mount marks its move as pending and has the agent look up the new path (`RelocateIfAliased`).

**Tests.** `test_parent_follows_own_rename_after_stat_and_remote_move`, and the tester's `test_rename_after_stat_keeps_old_parent.py`.

**Cost.** One relocation after such a rename.

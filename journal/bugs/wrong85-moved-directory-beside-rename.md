# WRONG85: a directory that had moved once gave `ESTALE` beside an unrelated rename

- **Found by** a model tester. `mkdir` of its new name gave `ESTALE` in place of `EEXIST` in 62 of 132 calls. With the metadata servers paused for 4 s, other calls failed too.
- **Cause** (read, not traced). The other rename keeps the kernel from moving its entry ([WRONG15](wrong15-old-mode-or-parent.md)), and the kernel does not repeat a creation whose last lookup
  has failed. During the pause, the search for the new path timed out after 1 s, and that counted as a finished relocation.
- **Fix.** If the name is the last component in a `mkdir`, `mknod`, `symlink` or `link`, it gets an alias node id. That needs permission to trace the caller. After a timeout the move stays pending,
  and the relocation is repeated for up to 20 s.
- **Tests.** `test_creation_at_moved_directory_gives_eexist_during_another_rename`. Only the tester's `history/moved_directory_gives_estale_beside_rename --outage` covers the pause.
- **Cost.** A lookup of a directory with a pending move reads the caller's system call and environment.
- **A repeated name.** Another model tester showed that `mkdir model/model` got no alias, and failed in 84 of 100 calls. A name that is also an earlier component now gets one
  too, and the kernel repeats the walk if that was the earlier one. The test's `done/done`, `done/./done` and `done/link/done` cases failed before.
- **Still open** for an untraceable caller (that script with `--untraceable`, expected to fail). It also is if the walk passes another directory of the created name that has moved too.

**Evidence.** [A minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) shows on Linux 7.3 that `mkdir` gives the same `ESTALE`.

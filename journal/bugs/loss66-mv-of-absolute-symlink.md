# LOSS66: `mv` of an absolute symlink onto its target deleted the target

- **Found by** a model tester, with symlinks that name their targets through the mount point, as `cp -rs` makes them.
- **Cause.** The check of [LOSS57](loss57-mv-of-symlink-onto-target.md) resolved them from the root of fairfs, and took them for dangling.
- **Fix.** `fairfs mv` and fsspec's `mv` also follow the source to its first absolute symlink, resolve the rest on the local node, and compare the inode number and the change time.
  As for GNU `mv`, a symlink that does not resolve on the caller's node is dangling, and is moved.
- **Tests.** `test_mv_of_symlink_through_mount_onto_its_target_is_refused`, and the tester's `permissions/mv_of_absolute_symlink_deletes_target`.
- **Cost.** One metadata request for each path component, if a symlink replaces an entry.

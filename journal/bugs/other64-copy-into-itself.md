# OTHER64: `put -r` and `get -r` of a directory into itself never ended

- **Found by** a model tester, with one of the two paths on a mount.
- **Cause.** Both descended into the directories that they had created.
- **Fix.** Both fail when a source directory is the root of the copy. As with `cp`, what was copied before remains.
- **Test.** The tester's `mount/copy_into_itself_never_ends`.
- **Cost.** Two metadata requests if a directory has the inode number of that root.

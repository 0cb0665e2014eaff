# SEC1: put -r and get -r followed a user's symlinks

Found by a model tester.

**How it showed.** Root's `put -r` replaced another user's files through a symlink in the destination. With symlinks
swapped in during the copy, both commands read private files, and `get -r` gave a local file the mode 4777.

**Cause.** Both sides of both commands used whole paths for every step.

**Fix.** Inside a tree, each step names an entry by a directory descriptor or inode and one component, and follows no
symlink. Modes are set through the descriptor or inode. `get FILE DIRECTORY` also followed a symlink in that directory,
and now replaces it.

**Test.** `permissions/put_follows_remote_symlink`, `get_follows_swapped_symlinks` and
`put_follows_swapped_local_symlink` in tests/finds; `test_get_replaces_a_symlink_inside_the_destination_directory`.

**Cost.** One descriptor for each local directory that has entries waiting.

**Failed attempts.** None.

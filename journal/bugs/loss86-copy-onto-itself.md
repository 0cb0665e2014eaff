# LOSS86: `put` of a file onto itself replaced it

- **Found by** a model tester, with `fairfs put -r . /run` in the mounted `/run`. An open log's later writes went to the unlinked inode, and the owner changed.
- **Cause.** `put` and `get` had no check for the same file, as in [LOSS85](loss85-copy-of-symlink-onto-target.md).
- **Fix.** Both refuse, as `cp` does.
- **Tests.** The tester's `mount/put_onto_itself_replaces_file`, and `test_get_of_file_onto_itself_is_refused`.
- **Cost.** One more metadata request for each file of `put`. Not measured.

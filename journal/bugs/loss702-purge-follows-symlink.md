# LOSS702: `purge LINK/` followed the symlink

- **Found by** a model tester. It removed files in the symlink's target.
- **Cause.** A path with a trailing slash resolves to the target.
- **Fix.** `find` and `purge` drop trailing slashes, as `rm -r` does.
- **Test.** `test_purge_follows_symlink_with_slash.py`.
- **Cost.** None.

# OTHER50: `fairfs rm /file/` removed a regular file

- **Found by** a model tester. The system's `rm` gives `ENOTDIR`.
- **Cause.** The command strips trailing slashes, so that it follows no symlink.
- **Fix.** With a trailing slash, it refuses an entry that is neither a directory nor a symlink.
- **Test.** `test_rm_keeps_a_file_that_is_named_with_a_trailing_slash`.
- **Cost.** One more request for such a path.

# OTHER18: `put` replaced a symlink that was its destination

- **Found by** a model tester. The target kept the old data, although the manual says that symlinks in the arguments are followed.
- **Cause.** The upload renames its temporary file to the destination's name, which follows no symlink.
- **Fix.** `put` resolves the last component of its argument first. As `cp` does, it refuses a dangling symlink.
- **Test.** `test_put_follows_only_a_symlink_that_is_its_destination`.
- **Cost.** One more request. No attempt failed.

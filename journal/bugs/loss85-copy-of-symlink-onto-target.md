# LOSS85: `put -r` and `get -r` replaced a file with a symlink to it

- **Found by** a model tester, with a job that links its input into a local directory and copies that directory back.
- **Cause.** Both renamed the new symlink over the destination. Only `mv` had the check of [LOSS66](loss66-mv-of-absolute-symlink.md).
- **Fix.** Both refuse a symlink that resolves to the destination, as `cp` does. They share `IsSameFile` with `mv`. The check is not atomic with the rename.
- **Tests.** The tester's `mount/copy_of_symlink_replaces_its_target`, and `test_get_of_relative_symlink_onto_its_target_is_refused`.
- **Cost.** One more metadata request for each symlink that `put` copies, or with which `get` replaces a file. Not measured.

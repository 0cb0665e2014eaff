# WRONG119: `get -r` refused a symlink whose target the copy also replaces

- **Found by** a model tester, as a regression of [LOSS85](loss85-copy-of-symlink-onto-target.md).
- **Cause.** The check resolved the new symlink in the old destination tree.
- **Fix.** It resolves the source, as `cp` and `fairfs mv` do.
- **Test.** The tester's `mount/get_refuses_symlink_to_updated_file`.
- **Cost.** One metadata request for each path component, if a symlink replaces a file.

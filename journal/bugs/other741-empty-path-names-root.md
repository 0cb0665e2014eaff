# OTHER741: an empty path made the libraries change the root directory

- **Found by** a model tester. `set_attributes("", ...)` and `set_layout("", ...)` changed `/`.
- **Cause.** The leader takes an empty path for its base directory, and only the commands refused one.
- **Fix.** The path methods of the C++ client and `fairfs_copy_permissions` give `kNotFound`, as Linux does. The functions with `_at` keep their documented
  meaning, so Python, which calls those, refuses an empty path unless it is a `ResolvedPath`.
- **Test.** `clients/empty_path_changes_root`.
- **Cost.** None.

# LOSS77: fsspec's `rm("*[?]*")` removed every name with a dot

- **Found by** a model tester. `glob.escape` produces such classes.
- **Cause.** fsspec 2022.11 translates `?` and `*` inside a class too. The fix of LOSS64 covered only negated classes.
- **Fix.** fsspec gets `?` for every class, and `fnmatch` filters its matches.
- **Test.** `test_fsspec_pattern_escapes_a_wildcard_with_a_class`, and `operator/fsspec_rm_of_escaped_wildcard`.
- **Cost.** None.

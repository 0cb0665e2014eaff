# LOSS64: fsspec's `rm("[!g]*.nc")` removed `g.nc`

- **Found by** a model tester: the call removed exactly the files that the pattern excludes.
- **Cause.** `glob` in fsspec 2022.11 copies a character class into a regular expression, in which `[!g]` matches `!` and `g`.
- **Fix.** `glob` and the methods that take patterns ask fsspec for `?` in place of each negated class, and filter the result by the rules of `fnmatch`. As there, `^` does not negate.
- **Test.** `test_fsspec_patterns_negate_character_classes` in tests/integration/test_python.py.
- **Cost.** None.

# Overwriting the Zarr store `run[1].zarr` deleted `run1.zarr`

Found by a model tester.

**How it showed.** Zarr removed the other store, with no error.

**Cause.** `rm` and `cat` always expanded patterns, as fsspec's defaults do.

**Fix.** They expand a path only if it has a `*` or `?` that is not part of an existing name. Brackets alone are
literal, because Zarr also removes a store that does not exist yet. A missing store with `*` or `?` in its name is still
a pattern.

**Test.** `test_fsspec_rm_and_cat_take_a_name_with_pattern_characters_literally`.

**Cost.** `rm` and `cat` of a pattern with only brackets, such as `part[12]`, give `FileNotFoundError`; use `glob`
first.

**Failed attempts.** None.

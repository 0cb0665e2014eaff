# LOSS35: fsspec took the name `run[1].zarr` for a pattern of `run1.zarr`

Found by a model tester.

**How it showed.** Overwriting the first Zarr store removed the second, with no error. `copy`, `get` and `put` transferred the
wrong store. `mv` moved it if the named one was missing, and `rm` of `run[1]/*` emptied `run1`.

**Cause.** These methods always expanded patterns, as fsspec's defaults do.

**Fix.** The longest existing prefix of a path is literal, and the rest is a pattern only if it has a `*` or `?`. Brackets
alone are literal, because Zarr also removes a store that does not exist yet. A missing store with `*` or `?` in its name is
still a pattern. `put` applies the same rule to local paths.

**Tests.** `test_fsspec_rm_and_cat_take_a_name_with_pattern_characters_literally`,
`test_fsspec_transfers_take_a_name_with_pattern_characters_literally` and `test_fsspec_keeps_the_match_of_a_literal_name`.

**Cost.** A pattern with only brackets, such as `part[12]`, gives `FileNotFoundError`; use `glob` first.

**Failed attempts.** The first fix covered only `rm` and `cat`, and no pattern below a literal directory.

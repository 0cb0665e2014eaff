# LOSS91: fsspec's `rm("**/run?*.nc")` removed `run/final.nc`

- **Found by** a model tester.
- **Cause.** fsspec translates `?` to any character, and its matches were filtered only for patterns with a class.
- **Fix.** They are also filtered for `?`.
- **Test.** The tester's `mount/fsspec_question_mark_matches_slash`.
- **Cost.** None known.

# LOSS87: fsspec's `rm("run[*")` removed `run`

- **Found by** a model tester.
- **Cause.** fsspec takes the unclosed bracket for the start of a class, which may repeat zero times. The fix of LOSS77 covered only closed classes.
- **Fix.** `fnmatch` matches that bracket too, as a literal.
- **Test.** The tester's `mount/fsspec_rm_of_unclosed_bracket`.
- **Cost.** None known.

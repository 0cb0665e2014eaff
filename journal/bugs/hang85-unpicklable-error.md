# HANG85: an error of fsspec's merge hung a process pool

- **Found by** a model tester, as a regression of the fix of SEC9.
- **Cause.** The exception's filename was a `ResolvedPath`, which the pool's result thread could not unpickle.
- **Fix.** It is pickled as a plain string.
- **Test.** The tester's `mount/fsspec_mv_error_hangs_pool`.
- **Cost.** None known.

# LOSS49: fsspec's `mv` replaced one of its own sources

- **Found by** a model tester. `mv("/run/out/*", "/run/")` merged `/run/out/out` into `/run/out`, over a file that it had yet to move.
- **Cause.** `mv` refused a destination inside a source, but not one that contains another source. It also took `/p/z` and `/p//z` for different destinations.
- **Fix.** It refuses both before it moves anything. Two paths that differ by a symlink still count as different.
- **Test.** `test_fsspec_mv_replaces_none_of_its_sources`.
- **Cost.** None. No attempt failed.

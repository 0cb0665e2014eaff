# LOSS49: fsspec's `mv` replaced one of its own sources

- **Found by** a model tester. `mv("/run/out/*", "/run/")` merged `/run/out/out` into `/run/out`, over a file that it had yet to move.
- **Cause.** `mv` refused a destination inside a source, but not one that contains another source. It also took `/p/z` and `/p//z` for different destinations.
- **Fix.** It refuses both before it moves anything. Two paths that differ by a symlink still count as different.
  A second tester showed that a listed source with `..` could move outside the destination, so the common parent is now normalized too.
- **Tests.** `test_fsspec_mv_replaces_none_of_its_sources` and `test_fsspec_mv_stays_in_its_destination`.
- **Cost.** None. No attempt failed.

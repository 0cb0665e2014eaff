# LOSS701 and WRONG702: fsspec transfers chose wrong destinations

- **Found by** a model tester. With fsspec 2026.9, `copy` and `get` of `run[1]` and `run[2]` into `/saved/` merged them. A repeated `put("store/", "/store/")` nested the new data and left the old.
- **Cause.** fsspec's base class takes brackets for a pattern when it chooses destinations. This class's own `put` had the rules of 2022, which ignore the source's slash.
- **Fix.** `plan_transfer` computes the pairs, by the rules of current fsspec, for literal names with pattern characters and for destinations with a slash, and in `put` also for patterns and sources with a slash.
- **Test.** `test_fsspec_copy_merges_bracketed_directories.py` and `test_fsspec_repeated_put_keeps_old_data.py` need a current fsspec. With Debian's, CI runs `test_fsspec_destination_with_slash_receives_each_directory_by_name` and `test_fsspec_repeated_transfer_of_source_with_slash_updates_the_copy`.
- **Cost.** With fsspec 2022.11, a destination with a slash now receives a directory under its name, as with later releases.

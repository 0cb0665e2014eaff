# LOSS740: fsspec transfers merged directories, or left the destination

- **Found by** a model tester. `copy` and `get` of a directory that a pattern or a list selected put its contents directly into the destination, so a second run's files replaced the first's. `put("..", DIRECTORY)` overwrote files beside `DIRECTORY`.
- **Cause.** The fix of [LOSS701](loss701-wrong702-fsspec-destinations.md) left all other cases to fsspec, which replaces the paths' common prefix as text. Its current releases also copy two listed files of one name onto each other.
- **Fix.** `plan_transfer` chooses every destination that the caller has not listed, relative to each selected entry, and refuses two sources for one destination before it copies anything.
- **Test.** `test_selected_directory_keeps_its_name`, `test_copy_of_parent_directory_stays_in_the_destination` and `test_listed_files_with_one_name_are_both_copied_or_refused`. Five of their ten cases fail without the fix on fsspec 2022.11. All pass on that and on 2026.9.
- **What a model tester then found (LOSS741).** Three regressions: with current fsspec, `run/**` also matches `run`, so the copy was nested; a file with a slash replaced another; and `get` lost its parent directories.
  And an older loss: a `copy` into its own source overwrote files before it read them. It now compares the inodes first. Each has a test in `test_destructive_paths.py`. Through a mount, `get` and `put` still check each pair only by itself.
- **Cost.** A `stat` of the source and of the destination for each call, and in `copy` for each file. With fsspec 2022.11, a copy of a directory without `recursive` no longer creates an empty one, as with later releases.

# LOSS9: fsspec's rm, mv and ls lost files

Found by a model tester.

**How it showed.** `rm(recursive=True)` emptied the target of a symlink. `mv` into a new directory kept one of three
files, and `mv` into a subdirectory of the source deleted everything. A listing omitted a directory in which files were
being replaced, and `mv` then deleted files that it had not copied.

**Cause.** `rm` and most of `mv` were fsspec's defaults, which expand a path through symlinks, copy, and then list again
to delete. `ls` raised `FileNotFoundError` if one entry vanished, and fsspec's `walk` takes any `OSError` for an empty
directory.

**Fix.** `rm` calls the code of `fairfs rm -r` through `fairfs_remove_tree`. `mv` only renames, and refuses beforehand a
destination that is repeated or lies in a source. `ls` omits a vanished entry, and raises `ReadError` for other
failures. `mv` of a list also paired the sorted sources with the unsorted destinations.

**Test.** `clients/fsspec_rm_follows_symlink`, `fsspec_mv_loses_files`, `fsspec_mv_deletes_uncopied_files` and
`fsspec_listing_omits_directory` in tests/finds; `test_fsspec_mv_renames_lists_patterns_and_directories`.

**Cost.** None expected; not measured.

**Failed attempts.** None.

**Follow-up.** A model tester showed that a merge into the source's parent, and a pattern with one match, still
overwrote files. The first is refused, and the second moves the directory under its own name. Each has a script in
tests/finds.

**Follow-up.** That change nested a directory in a destination that did not exist, as another model tester found. Such a
move is a rename again (`mount/fsspec_mv_with_trailing_slash_nests_directory`).

# LOSS612: `--archive` took any source with the same base name for a rerun

- **Found by** a model tester. `put -r --archive run-2/output /saved` overwrote the copy of `run-1/output`, and exited with 0. So did `get`.
- **Cause.** The marker on the top directory held only the base name.
- **Fix.** It holds the absolute path, with symlinks resolved. If only the base name matches, the command refuses and names `SOURCE/.`. Copying into the directory would nest the parts of hosts that mount the source elsewhere.
- **Test.** `test_archive_takes_other_source_for_rerun.py`, `test_archive_marker_merges_other_source.py`, and `test_other_source_with_the_same_name_is_refused_and_a_rerun_is_not`.
- **Cost.** A rerun onto a copy of an earlier version, or from another mount path, needs `SOURCE/.`. The same path on another host or cluster still counts as the same command.
- **Missed at first.** The first fix left symlinks unresolved, so `latest/out` overwrote the copy after `latest` had been changed (`test_archive_follows_repointed_symlink.py`).

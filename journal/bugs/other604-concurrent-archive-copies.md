# OTHER604: three faults of `--archive`

- **Found by** a model tester. A copy removed another copy's temporary files; parts of an ordinary user failed in read-only directories; `--verify` replaced access times.
- **Cause.** Every temporary file of the same part index counted as a killed run's. Another part removes write permission twice, with the ACL and with the mode, but one retry was allowed, and none for attributes. Remote files were opened without `keeps_access_time`.
- **Fix.** A temporary name holds a hash of its final name, and is removed only by a run whose source has that name. Entries and attributes get two retries for each other part. Archive copies keep access times.
  A later run of the same copy cannot tell a live temporary file from a killed run's, so a run whose temporary file vanishes [looks that entry up again](loss743-earlier-archive-run-overwrites-later.md), in up to 8 attempts.
- **Test.** `test_archive_removes_temporary_files_of_other_copy.py`, `test_archive_parts_fail_in_read_only_directories.py`, `test_overlapping_archive_copies_of_one_file_fail.py` and `test_archive_verify_resets_access_times.py`.
- **Cost.** A killed run's temporary file stays if its source has been removed since, or if an earlier version made it.
- **Still open.** A second model tester showed that overlapping runs fail on hard links, and split them (`test_overlapping_archive_copies_split_hard_links.py`). Each run links the names to its own copy, and the last rename of
  each name wins. Repeating the link did not help, because the other run had removed that copy. The runs would have to agree on one copy for each inode; that was not tried.

# WRONG100: after a restore, `O_TRUNC` succeeded and removed nothing

- **Found by** a model tester. The backup had an unfinished truncation to zero, and the file was written afterwards. A job opened it with `O_TRUNC` during `metadata attach`
  and wrote 100 bytes, which were then followed by the old contents.
- **Cause.** Truncations to the same size share one. A restored truncation keeps its old generation, so it leaves the data that was written after the backup.
- **Fix.** A truncation to zero of an unaudited file waits for the restored truncation, and then starts its own. One to another size already waited.
- **Tests.** `RestoreAuditorTest.TruncationDoesNotShareARestoredOne` and `test_truncation_after_restore_keeps_old_data.py`.
- **Cost.** One more truncation for such a file.

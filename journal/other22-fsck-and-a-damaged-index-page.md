# OTHER22: `fsck` reports a repairable index page as not repaired (open)

- **Found by** a model tester. With one copy of an index page damaged beyond its parity, `fsck` exited with 1. Five seconds later it found no problem.
- **Cause.** A scrub only detects such a page. The leader then starts a backfill, which replaces it, and `fsck` does not wait for that.
- **Failed attempt, undone.** `fsck` scrubbed such objects again for 30 s. A second tester showed that it then exited with 0 for a file with two damaged copies, if a drain
  moved them meanwhile (`test_fsck_omits_lost_file_during_drain.py`).
- **Test.** `test_fsck_reports_a_repairable_page_as_not_repaired.py`, which is expected to fail.

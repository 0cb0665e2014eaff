# OTHER22: `fsck` reported a repairable index page as not repaired

- **Found by** a model tester. With one copy of an index page damaged beyond its parity, `fsck` exited with 1. Five seconds later it found no problem.
- **Cause.** A scrub only detects such a page. The leader then starts a backfill, which replaces it, and `fsck` does not wait for that.
- **Failed attempt, undone.** `fsck` scrubbed such objects again for 30 s. A second tester showed that it then exited with 0 for a file with two damaged copies, if a drain
  moved them meanwhile (`test_fsck_omits_lost_file_during_drain.py`).
- **Fix.** `fsck` waits up to 30 s until the group has two full copies without a lost page. If its epoch has changed, it scrubs the object again on all current members, and only that
  replaces the first result. It does the same for a copy that moved before its scrub, whose replacement it used to skip.
- **Tests.** `test_fsck_reports_a_repairable_page_as_not_repaired.py`, and the script above.
- **Cost.** With damage in a degraded group, `fsck` takes 30 s longer. A repair that needs over 30 s is still reported as a remaining problem.
- **A gap in that fix,** from a model tester's lead. If both copies moved before their scrub, and the group then stayed degraded for 30 s, `fsck` exited with 0 without
  reading them. It now reports each moved object with a copy that it has not verified, also after three further moves. Tests: `CheckerTest.ObjectThatMovesBeforeEachScrubIsReported`
  and `test_fsck_omits_moved_file_that_goes_offline.py`.

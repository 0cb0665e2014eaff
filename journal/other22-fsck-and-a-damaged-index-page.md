# OTHER22: `fsck` reported a repairable index page as not repaired

**Found by** a model tester. With one copy of an index page damaged beyond its parity, `fsck` exited with 1. Five seconds later it found no problem.

**Cause.** A scrub only detects such a page. The leader then starts a backfill, which replaces it, and `fsck` did not wait for that.

**Fix.** A damaged object of which nothing could be read is scrubbed again after all others, until a scrub succeeds while its group has two copies.
After 30 s it is reported as before.

**Test.** `storage/fsck_reports_a_repairable_page_as_not_repaired` in tests/finds.

**Cost.** A check that finds an object with no readable data takes up to 30 s longer. A backfill that takes longer than that still gives exit code 1.

**Failed attempts.** None.

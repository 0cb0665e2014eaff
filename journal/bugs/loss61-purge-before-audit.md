# LOSS61: `purge --unmodified-for` removed files that were written after the backup

- **Found by** a model tester, just after a restore of 30,000 files.
- **Cause.** Only the background audit corrects a restored file's modification time, and a scan did not check whether it had run.
- **Fix.** The condition matches no file that awaits its audit, in `purge` and in `find`.
- **Test.** `ModificationAgeMatchesOnlyAfterTheAudit`.
- **Cost.** Until then both commands omit such files, also old ones.

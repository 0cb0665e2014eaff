# WRONG101: an append was stored twice after a lost index page

- **Found by** a model tester. The secondary had a damaged index page, and the primary crashed during an append. The append succeeded, and the file had its record twice.
  The retry of a plain write could likewise undo a later write.
- **Cause.** A regression of the fix of [LOSS12](loss12-placeholder-overwrites-copy.md). Beside a lost page, a backfill keeps uncommitted writes, but it still discarded their request entries.
  So a retry counted as a new write.
- **Fix.** A backfill keeps the entry of each write that still has an extent in such an object. Data that it merges from another holder brings that holder's entries in the same record.
- **Tests.** `RepairTest.WriteThatSurvivesALostPageIsNotAppliedAgain`, which fails without either half, `test_append_is_duplicated_after_lost_page.py` and `test_retry_after_lost_page_undoes_later_write.py`.
- **Cost.** A backfill that meets a lost page reads that object's extents once more, and lists the requests of each holder that supplies data. Not measured.

## WRONG721: a former member restored the write without its entry

- **Found by** its authors, as a suspicion, and reproduced in the simulator. The primary stored a write and crashed, and the secondary lost the object's page. The former primary then restored the placeholder,
  including that write. Its client's late retry replaced a later write.
- **Cause.** The restored pieces get the placeholder's version, and came without request entries.
- **Fix.** The reply that restores a placeholder has the entries of its pieces, and one record stores both.
- **Test.** `RepairTest.WriteThatAFormerMemberRestoresIsNotAppliedAgain`.
- **Cost.** Each such reply lists the group's request entries. Not measured.

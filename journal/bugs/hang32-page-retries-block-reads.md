# HANG32: a secondary's page retries blocked the reads of its whole group

- **Found by** a model tester. While the secondary retried an unreadable index page for a write, the intact primary served no read for 10 s.
- **Cause.** The write was already in the secondary's log, where it waited for the page. The epoch that demoted the secondary waited for that write.
- **Fix.** The secondary loads the page before it logs the write, as the primary does.
- **Test.** `RepairTest.SecondaryThatRetriesAPageDoesNotDelayReads`.
- **Cost.** The load of an uncached page no longer overlaps the secondary's flush. Not measured.

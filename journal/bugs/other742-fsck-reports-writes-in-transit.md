# OTHER742: `fsck` reported that copies differ while writes were in transit

- **Found by** a model tester. A job had 96 MiB in flight, and one server's link fell to 20 Mbit/s. `fsck --quick` reported differing copies and exited with 1; a later run passed.
- **Cause.** It listed the copies twice, 3 s apart, and assumed that no write is on one member for longer.
- **Fix.** Between the listings, it asks the primary for its next sequence (`GetCommitProgressRequest`), and waits until every lower one has committed. An expiry of eviction records now holds a sequence too, as an eviction does. If the writes have not committed after 60 s, the objects count as being written. A mark on each busy object would have missed evictions, and would hide a real difference in an object that always has a write in progress.
- **Test.** `CheckerTest.WriteInTransitIsNoDifference` and `DifferenceIsReportedBesideWritesToOtherObjects`; the script `operator/fsck_reports_copies_in_transit`.
- **Cost.** One request for each group with a difference, and up to 60 s in all on slow links.

# LOSS12: the placeholder of a lost index page overwrote the only intact copy

- **Found by** a model tester. A drain of a disk with damaged pages, or a restart of its partner, left files with `EIO` on both copies if a job
  appended to them.
- **Cause.** A backfill took the placeholder from the primary although another synced member had the data. The intact copy could restore it only while
  its digest equalled the lost page's, and the append changed that digest.
- **Fix.** A backfill takes a placeholder only from the only synced member. The primary loads the page before it starts a change, so no member applies
  a change that the primary cannot. `CopyHistory` also recognizes a copy by the digest that it had before the live writes of its backfill, and by
  having missed no committed write.
- **Tests.** `RepairTest.DrainOfADiskWithALostPageCopiesFromTheIntactMember`, `ReturningDiskRestoresALostPageDespiteAnAppend`.
- **Cost.** A write to an object whose page is not cached reads the page before it is replicated, not meanwhile. Not measured.
- **Remaining.** If a secondary's page is lost, and the primary applies a write to that object and crashes before the leader has demoted the
  secondary, its copy has another digest and is replaced. The secondary cannot prove that the copy lacks none of its writes, so the result is `EIO`.

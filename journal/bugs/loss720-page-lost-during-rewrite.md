# LOSS720: a page that was lost during a backfill took writes that had two copies (narrowed)

- **Found by** its authors, as a suspicion, and reproduced in the simulator. A former primary returned as the replacement with an uncommitted write, and discarded it. Before it had fetched the older bytes,
  the only full copy lost the object's index page. A later write, which the replacement had acknowledged, then gave `EIO`.
- **Cause.** The discard left a gap that looked like a hole. So the object no longer counted as a copy of anything, and the placeholder covered all of it.
- **Fix.** A `ReplaceExtentsRecord` discards the write and stores the source's versions of that range as lost pieces, atomically. The object stays a copy with damaged blocks, which any disk with those versions repairs.
- **Tests.** `RewrittenCopyTest.ReplacementThatDiscardsAWriteKeepsTheLaterOnes` and `StoreDamageTest.ReplacedExtentsAreLostAndKeepTheCompleteEpochOfTheirObject`.
- **Cost.** A record type in disk format 5.
- **Still open** (`KnownIssueReplacementThatUndoesATruncationLosesTheLaterWrites`). A generation cannot be lowered, so an uncommitted truncation or seal makes the backfill drop the whole object.
  An object with over 4,096 extents is compared in several steps, so a write could be discarded in part; it keeps the old record. A fix for both is a record that resets the object to its live writes. That was not tried.

# OTHER500: a rebuild recorded lost blocks for a deleted base (fixed)

- **Found by** the [soak](../soak.md). Run 2 logged seven chunks as damaged, each within 75 s after a wipe of one server with 4+2.
- **Cause.** An audit checks that a base is committed, but the rebuild comes later. If the base is deleted between the reads of its description and its data, the sources answer that they lack the chunk.
  The rebuild then sealed its chunk with lost blocks. The next count of the chunks logged it, and it took space until the next scan for orphans.
- **Evidence.** By the trace, six warnings came within about 2 s after a job had completed a file, which is when it deletes the previous one, and the seventh after 5 s.
  A checkpoint completed about every 10 s, and the logs do not name the bases' files, so this does not prove that all seven were deleted. The soak was not repeated.
- **Fix.** Before it seals a chunk with lost blocks, a rebuild asks the leader, and drops the chunk if the base is deleted. Without an answer it seals as before, so the false warning remains possible while there is no leader.
- **Test.** `RebuildThatMeetsTheDeletionOfItsBaseRecordsNoLoss` failed without the fix.

## Live bases

A chunk of a live base also gets lost blocks, and the same warning, if fewer than k sources answer: for example after a wipe, while one disk is down and another has stalled for 1 s. [That is intended](loss330-chunks-beyond-repair.md).
`ChunkThatWasRebuiltWhileSourcesFailedBecomesWhole` makes two sources fail for 20 s, as unavailable or as lacking their chunks. The status shows the damage, and the chunk becomes whole with the right bytes once they answer. It passed before the fix too.

A reading of the code found no way to lose or change a byte. A missing block is never a source of the codec, a partial seal keeps the stored blocks, and a former member keeps its chunk until the new one is whole.
The second rebuild needs space for another whole chunk, so a full disk delays it.

# WRONG40: the size goes back during an extending write

Found by a model tester.

**How it showed.** While a write that extends a file was in flight, another client's `stat` gave the new size, and a
later one on the writing mount the old.

**Cause.** A mount that is the only writer answers with the kernel's size, which the write raises only when it returns.

**Fix.** While such a write is in flight, `stat` queries the storage servers.

**Test.** `history/size_goes_back_during_extending_write` in tests/finds.

**Cost.** A size query for each such `stat`. Not measured.

# WRONG40: the size goes back during an extending write (open)

Found by a model tester.

**How it showed.** While a write that extends a file was in flight, another client's `stat` gave the new size, and a
later one on the writing mount the old.

**Cause.** A mount that is the only writer answers with the kernel's size, which the write raises only when it returns.

**Fix.** None was tried.

**Test.** `history/size_goes_back_during_extending_write` in tests/finds, which is expected to fail.

**Cost.** None.

**Failed attempts.** None.

# WRONG713: after `accept-loss`, a reader got an old copy past the file's size

**Found by** a model tester.

**How it showed.** A former member had left before a closed file was truncated to 0. After `accept-loss`, short library reads returned the truncated bytes, and a read of 2 MiB timed out.

**Cause.** `ReadTransfer` took a reply's `valid_length` as proof of the size, and only writers removed the old data. A later piece of a long read saw size 0, and the retry for a contradictory end never ended.

**Fix.** A reply of a group with an accepted loss proves no size, so the read is clipped to the result of a size query. This also covers handles that were open during the loss.
Truncating at each open for reading would have missed those, and would have made reads depend on writable groups.

**Tests.** `LostGroupTest.ReaderGetsNoOldDataPastTheSizeOfAClosedFile`, and `restore/emptied_file_is_unreadable_after_accept_loss`, which fails without the fix.

**Costs.** A read from such a group needs a size query if it ends past the size that the client knows to be settled.

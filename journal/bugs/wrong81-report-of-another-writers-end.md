# WRONG81: a follower read zeros after a third client's `fsync`

Found by a model tester.

**How it showed.** One client extended a file sequentially, a second overwrote one old byte and called `fsync` or `close`, and a third read up to 1 MiB of zeros that later were data.

**Cause.** A write's reply has the end of its object, with other clients' pieces. The second client reported that as its own, and readers take the inode's size as [settled](../settled-holes.md).

**Fix.** A handle reports at most the end of its own pieces.

**Tests.** `ReportOfAnotherClientsOverwriteDoesNotSettleAGap` and `history/other_clients_fsync_settles_hole`.

**Cost.** None. A client of an earlier release still reports the object's end.

**Failed attempts.** None.

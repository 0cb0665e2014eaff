# WRONG707: a sequential writer that filled the file system left zeros inside its file

- **Found by** a model tester. Calls of 16 MiB returned 96 MiB in all before `ENOSPC`, but the file had 112 MiB, of which 6 MiB were zeros.
- **Cause.** A write sent all its stripe units at once, so other groups stored those after a refused one. The mount returned a short count only for appends.
- **Fix.** Each extending piece of a mount's write names the bytes that precede it. A group whose members lack twice that beyond their reserves refuses it,
  and the client then sends it alone, after all lower pieces. So a piece overtakes others only on disks that can also take those. The mount returns the stored prefix as a short count, also for `copy_file_range`.
- **Test.** `history/test_write_with_enospc_leaves_zeros.py`, and `EqualDisksTest.WriteThatFillsTheDisksLeavesAPrefix`.
- **Cost.** A field of `WriteRequest`. On a disk with less free than its reserve and twice the call's size, the pieces are sent twice, and one at a time.
- **What remains.** Other writers can use up that margin within one call, which then fails as before. The library and write-behind do not order their pieces.
- **Rejected.** Truncating the file after the failure could remove another client's acknowledged data.

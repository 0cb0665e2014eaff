# WRONG48: SIGBUS and a false end of file below the size that stat has returned

Found by a model tester.

**How it showed.** One process appended 700,000 bytes at a time. Others on the same mount called `fstat` and read the last byte:
mappings gave `SIGBUS`, and `sendfile` returned 0.

**Cause.** Since the fix of WRONG40, `stat` can see part of a running local write. The mount relied on the reply to raise the kernel's
size. The kernel discards a reply that overlaps another change of the inode, but still returns its size to the caller. The same was
possible between the reply to a write and the moment at which its thread applied it.

**Fix.** Such a `stat` waits for the write, or refreshes the size after 0.5 s. If another thread may not yet have applied the reply to
an extending write, a probe confirms the size first.

**Test.** `test_last_reported_byte_is_readable_during_local_appends`.

**Cost.** That wait, and at most one probe for each extending write that another thread's `stat` follows. A `stat` of the destination
of a running `copy_file_range` can end that call with a short count.

**Failed attempts.** None.

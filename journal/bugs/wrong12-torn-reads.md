# WRONG12: `sendfile` saw half a stripe unit, and `msync` tore a word

Found by a model tester.

**The word is fixed while no other client has the file open for writing.** Each changed run of a page was a separate write. Two runs in one aligned 16 bytes now go
as one conditional write, as many runs already did. The test is the tester's `test_msync_tears_aligned_word.py`; a version without a lossy link did not fail on the old code.
It costs one more round trip, not measured. Beside another writer the bytes between the runs may be out of date, so the runs stay separate. Reading them first is not
safe, because a read misses writes in flight that have a lower version than the condition. A complete fix needs a write with a byte mask at the primary.

**The stripe unit is open.** `filemap_splice_read` in mm/filemap.c takes the cached pages in batches, with no lock across them and no request for a page that is present. A
reader can take the first pages, and then the others after a write has dropped them; the mount sees only a read of the others, which it cannot tell from a new call. A copy from a
mapping has the same gap. In Debian's Linux 6.12.124, `fuse_splice_read` uses `copy_splice_read` for a direct file, which would avoid the pages; the tested kernel does not.

# WRONG12: `sendfile` saw half a stripe unit, and `msync` tore a word

Found by a model tester.

**The word is fixed.** Each changed run of a page was a separate write. Two runs in one aligned 16 bytes now go
as one conditional write, as many runs already did. The test is the tester's `test_msync_tears_aligned_word.py`; a version without a lossy link did not fail on the old code.
It costs one more round trip, not measured. Beside another writer, the exclusive page lease keeps the bytes between the runs current, so they are joined too:
`--other-writer` showed no torn word in 93 stores. The runs stay separate only after three refused attempts, or if a late write-back finds its page changed.

**The stripe unit is open.** `filemap_splice_read` in mm/filemap.c takes the cached pages in batches, with no lock across them and no request for a page that is present. A
reader can take the first pages, and then the others after a write has dropped them; the mount sees only a read of the others, which it cannot tell from a new call. A copy from a
mapping has the same gap. In Debian's Linux 6.12.124, `fuse_splice_read` uses `copy_splice_read` for a direct file, which would avoid the pages; the tested kernel does not.

**Evidence.** In [a minimal FUSE file system](../../experiments/kernel-limits/minimal_file_system.cc) on Linux 7.3, an invalidation returns while a `sendfile` waits for its socket in the middle of a unit.
That call then returns 32 KiB of old bytes and 32 KiB of new ones, so no order of the write and the invalidation prevents it.

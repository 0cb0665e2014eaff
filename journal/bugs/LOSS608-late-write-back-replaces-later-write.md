# LOSS608: a slow or late write-back replaces another node's later write

**Found by** a model tester. Node a fills a shared mapping, and node b then writes and syncs. With 8 MiB of stores and a job limit of 1 MiB/s,
or with one page and a pause or partition of 3 s, the file ended with a's earlier bytes.

**Cause.** A recall had to be acknowledged within one lease, however many pages were dirty. After that the leader let b write, and a's remaining
write-backs were unconditional.

**Fix.**

- A poll says whether pages that a notice waits for have been dropped or written back since the last poll. The leader then counts the holder's notices
  as sent now. Invalidations have at most 16 MiB each, so that a drop of clean pages shows progress too.
- `PageWriteBack` sends every write-back with a version limit. Under the lease it queries one first. For the time after the lease, each page keeps the limit from a
  background query that follows its read or write-back. After a refusal, the mount reads the range and sends each run that still has its original bytes.
  A refused run gives `EIO`.

Comparing bytes alone was rejected, because it misses a write of the original value, such as zeros. It remains for a page without a usable limit.
Failing every late write-back was rejected, because each election would discard stores that nobody has overwritten.

The first version gave up after 16 immediate refusals under the lease, and so discarded a store in the model with duplicated messages. A server also refuses a range that is only busy.
Under the lease, the mount now repeats with a backoff.

**Tests.** `WriteBackTest` in `tests/mount_model`, whose model kernel now uses `PageWriteBack`. `mount/slow_write_back_overwrites_acknowledged_write` and
`mount/late_write_back_overwrites_acknowledged_write`.

**Cost.** One more round trip before a write-back of few runs, and one background query after a page read or write-back of a file that is open for reading and writing.
A writer waits for the whole write-back. LOSS705 and LOSS706 are needless refusals that this fix caused.

**Truncations.** A second tester found that late stores outlasted an `O_TRUNC` and an extension, because the hole equals original zeros. A version limit now has the
file's count of truncations to size 0. A page is refused if that count has risen, or if its segment is gone. Refusing after every change of generation was rejected,
because an extension changes it too. Tests: `mount/late_write_back_survives_truncation` and `WriteBackTest.LateWriteBackDoesNotUndoTruncationToZero`.

**Open.** Stores over zeros still outlast a truncation to a size above 0 within their segment, if an extension follows. The storage server could compare the hole's version with the limit.
Without a limit (after a migration, or within one round trip of the page's read or write-back), a later write of the original value is replaced.

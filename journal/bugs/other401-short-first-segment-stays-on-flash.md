# OTHER401: the short first segment of a large file stays on flash (fixed)

- **Found by** the [audit](../audit.md), with a header of 8 KiB that was rewritten after the rest of its file had migrated. It kept its two copies on flash, so it did not survive two failures.
- **Cause.** A disk cannot tell such a segment from a small file, and the scan omits small files so that the leader need not describe each of them.
- **Fixed.** The scan keeps a segment that has an eviction record. The migration of any later segment now also encodes an incomplete first one, which gives it that record.
- **A header that is first written after all other segments have migrated** has no such record. So the last writer's close of a file with bases, whose first segment has none, logs a `RewriteRecord`,
  and `BaseRewriter` has that segment encoded after 10 s. It costs that close one read. Describing every small file once in `cold_age_s` would cost the leader 170,000 lookups a second for 100 million files.
- **Tests.** `storage/short_first_segment_never_migrates`, also with `--late`, and `MigrationScenario.HeaderThatIsWrittenAfterTheMigrationLeavesFlash`.

# WRONG613: migration stored holes as zeros

- **Found by** a model tester. 122 MiB in pieces of 4 KiB took 1,700 MiB, and another job got `ENOSPC`.
- **Cause.** A base lists at most 4,096 ranges, and nothing bounded the zeros that this stores. `MergeRanges` also closed all gaps of the threshold's length, so with a regular stride
  the 4,097th range made the whole segment data.
- **Fix.** `MergeRanges` closes only the surplus gaps. A snapshot reports its exact bytes. The worker refuses a base whose zeros exceed an eighth of its data, unless it is no larger than
  what it frees. Several bases would not help: the ranges of all of a segment's bases share 96 KiB.
- **Tests.** `MigrationScenario.SegmentWithTooManyHolesMigratesOnlyIfFewAreStored`, `limits/test_sparse_file_migration_fills_hard_disks.py`,
  `applications/test_migration_inflates_sparse_file.py` and `migration/test_sparse_file_grows_on_full_disks.py`.
- **Cost.** Such a segment keeps two copies, and leaves flash only with its groups. `fairfs migrate` fails for it with `kUnsupported`. Zeros that are already stored stay.

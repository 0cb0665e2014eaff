# HANG290: the end and some holes of a migrated file depend on its former groups

- **Found by** a model tester. With two of four servers down, reads timed out in 12 of 24 files that were open for writing, 12 of 24 sparse files and 11 of 24 extended ones.
- **Cause.** A write outside all bases needs no reopening, so only the group knows whether there was one. That holds for a hole, and for the size of a file with a writer.
- **Fixed.** A base of a file without writers now covers the holes up to its neighbours and the file's end. A read past the end that gets no answer asks for the size instead.
- **Also fixed.** A [load with truncations](../separate-machines.md) met a hole that had been added after the last base, although `fairfs migrate` had run since. The command now encodes that base again, up to the end of the file.
- **Cost.** A later write into such a hole counts as an overwrite, so its migration encodes the base again.
- **Still open.** The size of a file with a writer, and the holes that no base covers. Skipping the silent group in the size query would hide an acknowledged append.
  A fix needs a retired range that reaches the segment's end without a base, with its own eviction record and reopening. That was not tried.
  A base without data cannot serve: a restore finds bases only by their chunks, and takes an eviction record without one for a loss. Extending the last base to the segment's end would make each later append an overwrite, and encode a log again at every quarter.
- **Tests.** `HolesBeforeAndAfterTheDataAreReadable`, `MigrationCoversAHoleThatWasAddedAfterTheLastBase` and `KnownIssueReadAtTheEndOfAFileWithAWriterWaits`.

# WRONG41: an append that failed with ENOSPC left part of its record

Found by a model tester.

**How it showed.** On full disks, an `O_APPEND` write of 200 bytes across a stripe unit returned -1, but 100 of its
bytes stayed in the file.

**Cause.** The head of the record was written, the tail was refused, and only the error was returned.

**Fix.** The tail is written one stripe unit at a time, so a lack of space leaves exactly a prefix. A mount returns its
length as a short count, as a local file system does, and the library's message names it. Removing the prefix would need
a truncation, which could remove another client's write.

**Test.** `test_append_on_full_disks_returns_the_length_that_it_has_written`.

**Cost.** An append takes one durable write for each stripe unit in sequence, in place of two in all: up to 17 for 1 MiB
with units of 64 KiB. Not measured.

**Failed attempts.** None.

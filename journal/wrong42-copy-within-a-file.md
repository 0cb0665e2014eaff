# WRONG42: copy_file_range within one file passed the end of its source

Found by a model tester.

**How it showed.** While another node had eight writers, a copy of the last 100 bytes to a later offset returned 4,000.

**Cause.** The kernel's size was unbounded, so it did not shorten the copy, and the mount's loop read on into the hole
that its own write had made.

**Fix.** A copy within one file ends after one read and one write.

**Test.** `test_copy_within_a_file_ends_at_the_end_of_its_source`.

**Cost.** Such a copy returns a short count after 32 MiB.

**Failed attempts.** None.

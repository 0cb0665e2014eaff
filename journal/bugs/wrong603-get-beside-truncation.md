# WRONG603: `get` beside a rewrite wrote zeros that the file never held

- **Found by** a model tester. A copy of 20 MiB ended with 16 MiB of zeros, with exit status 0.
- **Cause.** `get` took the size, and then listed the allocated ranges. What a truncation had removed in between counted as a hole.
- **Fix.** A listing with a gap counts only between two queries that give the same change time and at least the size; each truncation sets that time. After 8 listings, the whole file is read.
- **Test.** `test_get_beside_truncation_writes_zeros.py`, which is a race.
- **Cost.** Three more requests for a sparse file above 4 MiB. As with `cp`, a copy beside a rewrite can still mix bytes of both versions.

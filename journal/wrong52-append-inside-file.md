# WRONG52: an append lands inside the file

Found by a model tester.

**How it showed.** After another mount had extended the file with `fallocate` and read the range as zeros, a delayed append landed there. It overwrote no data.

**Cause** (read, not traced). The condition of `WriteHead` covers only its own range.

**Fix.** None has been tried.

**Test.** `test_append_lands_inside_file.py`, which is expected to fail.

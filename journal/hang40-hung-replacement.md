# HANG40: a hung replacement blocks reads

Found by a model tester.

**How it showed.** One member died, the other restarted, and the disk of the replacement hung. Reads waited for 31 s.

**Cause** (read, not traced). Since the fix of [WRONG23](wrong23-read-write-vanishes.md), a survivor that has restarted copies each MiB before its first read.

**Fix.** None has been tried.

**Test.** `test_hung_replacement_blocks_reads.py`, which is expected to fail.

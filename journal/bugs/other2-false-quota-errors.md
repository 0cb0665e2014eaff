# OTHER2: false EXDEV, EDQUOT and E2BIG

Found by a model tester.

**How it showed.** Renames inside a project failed during `quota set`. A truncation from 10 to 8 MiB gave `EDQUOT`. The
limit on hard links gave `E2BIG`.

**Cause.** A directory gets its project before its entries. The leader compared the new size with a size that lacked
unreported writes. One code stood for all limits.

**Fix.** Where two projects differ, the leader compares those of the nearest project tops. `quota set` scans again if a
directory that it had not reached was renamed. After `EDQUOT`, a truncation is sent again with the real size. The limits
on links and locks give `EMLINK` and `ENOLCK`.

**Test.** The three scripts of OTHER2 in tests/finds.

**Cost.** None expected; not measured.

**Failed attempts.** None.

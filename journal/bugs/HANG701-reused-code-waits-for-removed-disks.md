# HANG701: an earlier erasure code revived code sets of removed disks

**Found by** a model tester.

**Symptom.** A pool went from 2+1 to 2+2, two servers were drained, and the pool went back to 2+1 during a migration. `status` stayed degraded with "code sets wait for disks",
and `disk accept-loss` refused those disks as not in use.

**Cause.** An unused table keeps its members, and does not hold back their removal. An attempt marked it used before its rebuild. The removed disks became previous disks,
and a set whose first and parity members were both removed never had a conclusive audit.

**Fix.** No attempt begins on an unused table that names a removed disk. The leader also gives up any previous disk that is removed and down. That covers a table
that a returning disk's old chunks mark as used, and clusters that are already waiting.

**Tests.** `ChunkRepairTest.EarlierCodeIsUsedAgainAfterItsDisksWereRemoved` exercises the first rule. Its scenario also ended healthy with the second rule alone, which has no test of its own.
Also `tests/finds/scripts/operator/test_reused_code_waits_for_drained_disks.py`.

**Cost.** After such a change of the code, migrations wait for the table's rebuild.

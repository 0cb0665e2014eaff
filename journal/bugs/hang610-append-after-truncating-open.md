# HANG610: an append never ended after a truncating open of a migrated file

A model tester found it, without any fault.

**Cause.** The reply of a truncating open had the new generation, but the layout of segment 0 from before the truncation. If its base was reopened, nothing made the client fetch another. The append took offset 0 for occupied, and started again for ever.

**Fix.** That reply has no layout if the file may have migrated, which costs such an open one more request at its first write.

**Tests.** `MigratedWriteTest.AppendAfterATruncatingOpenOfAReopenedBaseStartsAtZero`, and the script.

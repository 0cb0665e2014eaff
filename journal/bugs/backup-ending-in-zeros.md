# A backup that ended in zeros was restored in part

**Found by** a model tester, as a lead.

**Cause.** Eight zero bytes are a valid last frame.

**Fix.** The file must end after that frame.

**Test.** `test_backup_that_ends_in_zeros_is_refused`.

# HANG707: after `metadata attach --force`, reads of lost chunks never ended

**Found by** a model tester, in the fix of WRONG607.

**Symptom.** Two of four servers were dead, with the code 2+1. After a restore and a forced attachment, reads of files that had lost two chunks waited for good.
`status` advised `disk accept-loss`, which refused the disks as not in use.

**Cause.** With fewer than k+m disks, a removed disk stays a member. A read gave `EIO` only for disks that `accept-loss` had named.

**Fix.** A disk that is removed and down was drained or declared lost, so `IsAbandoned` counts it as given up: in reads, in the disks that `status` waits for,
and in the release of an empty table, which such a member had prevented for good.

**Tests.** `MigrationRestoreTest.ChunksThatAForcedAttachmentGivesUpGiveAnError` and `TableThatIsTooWideForTheRemainingDisksIsReleased`;
`tests/finds/scripts/restore/test_read_hangs_after_forced_attach.py`.

**Cost.** None known.

# HANG706: a restore revived the code sets of drained disks

**Found by** a model tester.

**Symptom.** Two servers were drained after a backup without migrated data. After its restore, `status` stayed `unavailable`, although all files read.
A return to an earlier code during a migration did the same.

**Cause.** The chunks of files that the backup lacked did not make the adoption rebuild their table. The disks' reports then marked it used with the backup's members.

**Fix.** The fix of HANG701 already ended the wait, and both scripts pass with it alone. The stale sets still came into use until their repair.
Now the adoption rebuilds every table that has chunks.

**Tests.** `MigrationRestoreTest.TableWithOnlyOrphansIsRebuiltBeforeItIsUsed`; `test_restore_revives_code_sets_of_drained_servers.py` and
`test_reused_code_waits_for_drained_servers.py` in `tests/finds/scripts/restore/`.

**Cost.** None known.

# SEC14: a restore made a user's data set-user-id root

- **Found by** a model tester. A file of root had mode 4775 at the backup. A member of its group overwrote it, which cleared the bit, and the restore brought the bit back.
- **Cause.** A restore returns the backup's mode and keeps later data.
- **Fix.** The audit clears the set-id bits of a file whose data has changed. Without digests, it clears them if the file has grown, was truncated or moved, or is writable by its group or by others.
  A `StatRequest` for such a file, and a change of mode that leaves such a bit, wait for the audit, as an open does.
- **Tests.** `SetIdAuditTest.ChangedFileLosesItsSetIdBits` and `test_restore_makes_users_data_set_uid_root.py`.
- **Cost.** The bits are also cleared if root made the change, or if the file had a writer at the backup.
- **Remaining.** Without digests, an overwrite in place goes unnoticed ([OTHER11](other11-sizes-after-a-restore.md)) if the user got write permission only after the backup.
- **Second fix.** A model tester found that a listing or a mount's lookup showed the bits before the audit, so `chmod g-w` or `cp -a` kept them for good. The wait in `chmod` did not help, because the new mode had already been computed from the old one.
  Lookups and listings now wait for the audit of such a file too. A mount's listing does not wait, but gets no lease for the file, so the mount looks it up.
  Tests: `LookUpAndListingShowNoSetIdBitsBeforeTheAudit` and `test_chmod_restores_set_id_bits_of_changed_file.py`.
  After a restore, a lookup of a set-id file, or the library's listing of its directory, therefore waits for `metadata attach` and the file's disks.

# WRONG102: the audit after a restore undid `touch -d`

- **Found by** a model tester. `utimensat` succeeded on a restored file, and its first read then changed the modification time.
- **Cause.** The audit gives a changed file a new modification time, and could run after that request.
- **Fix.** A request that sets the modification time waits for the file's audit, as an open does.
- **Tests.** `RestoreAuditorTest.AuditKeepsAnExplicitModificationTime` and `test_audit_undoes_explicit_modification_time.py`.
- **Cost.** That request waits for `metadata attach` and for the file's disks.

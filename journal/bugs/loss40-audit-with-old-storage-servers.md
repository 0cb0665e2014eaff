# LOSS40: a restore with storage servers of 0.2.0 made truncated data read as zeros

**Found by** a model tester, who restored a backup in the middle of an upgrade.

**Cause.** Such a server omits the audit's fields of `DataEndReply`. The audit, which runs once, took their defaults for an intact object.

**Fix.** The reply has `has_audit_fields`. Without it the audit fails and is retried.

**Test.** `RestoreAuditorTest.AuditWaitsForTheUpgradeOfAStorageServer`.

**Cost.** One byte in the reply. A restored file cannot be opened until the storage servers of its primaries are upgraded.

Since wire format 4 no such program can connect, so the code that served it and the tests that needed it are deleted.

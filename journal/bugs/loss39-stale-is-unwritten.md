# LOSS39: a file that was closed under a leader of 0.2.0 read as zeros after a deletion and a restore

**Found by** a model tester, who crashed the leader during a rolling upgrade.

**Cause.** Release 0.2.0 preserves `Inode::is_unwritten` when it applies a write report, so the audit assumed that the file had no data to lose.

**Fix.** The restore clears the flag if the backup's digest shows data. Without a digest, a tombstone overrides the flag.

**Tests.** `RestoreAuditorTest.BackupDigestOverridesIsUnwritten` and `TombstoneOverridesIsUnwrittenWithoutABackupDigest`.

**Cost.** Without digests, a deleted file that had a size but no data gives `EIO`.

**Second fix.** With neither a digest nor a tombstone the file still read as zeros. Ignoring the flag there would give `EIO` for every file with a size but no data after an accepted loss.
So the flag now comes with a checksum of the change time, the size and the writers. A leader of 0.2.0 changes those but not the checksum, which invalidates the flag.
Tests: `StaleIsUnwrittenHidesNoDeletionWithoutDigestAndTombstone`, `UnwrittenFileHasNoLostRangeWithoutABackupDigest`.

It costs 1 byte in each inode, and 4 more in an unwritten one. Any change by a leader of 0.2.0 clears the flag, so such a file can give `EIO` after a restore without digests (OTHER11).

Since wire format 4 no such program can connect, so the code that served it and the tests that needed it are deleted. A stored checksum is still verified.

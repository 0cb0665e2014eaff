# LOSS62: former metadata hosts deleted data after a restore

- **Found by** a model tester. The metadata hosts lost power during deletions, a backup was restored on other hosts, and the files were rewritten. The former hosts booted and repeated
  their deletions, which erased both copies.
- **Cause.** A deletion named only a disk and its files. Metadata servers learn of a restore from heartbeats, which these hosts no longer got.
- **Fix.** Deletions, truncations and seals carry the sender's file system id and restore stamp, and a storage server refuses any but its own. After a restore it also refuses a deletion
  without them, as from 0.2.0. A leader's other requests change no data.
- **Tests.** `MoveTest.OtherMetadataCannotSealTruncateOrDelete` and `test_former_hosts_delete_data_after_restore.py`.
- **Cost.** 16 bytes in each of those requests.

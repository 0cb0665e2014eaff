# LOSS18: tombstones, truncations and layouts outlived a restore

**Found by** a model tester. Writes to a file that was deleted after the backup were refused or discarded, a finished truncation
ran again, and a client wrote to a segment that `accept-loss` had forgotten.

**Cause.** Disks knew nothing of a restore. The restore also raised the generation of each pending truncation above the writes
that had followed it.

**Fix.** A disk records the restore's stamp before it serves, which ends the effect of its tombstones on writes. It refuses a
client's generation below the stamp, and new files start at the stamp. A pending truncation keeps its generation, so it changes no
object that it has reached. Every session in the restored metadata expires.

**Test.** `test_data_deleted_or_truncated_after_the_backup_gives_eio_until_rewritten`,
`test_restore_beside_running_storage_servers_with_open_files`, `PendingTruncationKeepsItsGeneration`, `SessionExpires`.

**Cost.** Clients lose their locks and unlinked files at `accept-loss`. After a restore, the removal of a file that was never
written also sends a request to its disks. Not measured.

**A session that began after the backup** had no expiry to count, so keep-alives went on confirming its locks. Their reply now has the restore's stamp, and the client
reopens each handle of a lower generation, which reports the lost lock. `test_lock_of_a_session_that_a_restore_loses_gives_eio` checks the error, but passes without this change,
because the disks' refusal of a read or write reopens the handle too.

**A later find.** A model tester saw sync and close confirm write-behind data whose segment `accept-loss` had forgotten. When a handle with unsynced
write-behind data is reopened after a restore, its next sync or close now gives `EIO`, even if the data has survived. Every regular file now records the
lost generations, also one without segments. Test: `test_write_behind_data_that_a_restore_loses_is_not_confirmed`.

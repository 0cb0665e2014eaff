# WRONG2: a deleted open file read as zeros

**Found by** three model testers. After a session expiry and a drain or restarts, reads of an unlinked file returned zeros, and writes were acknowledged.

**Cause.** Only a disk's tombstone told a deleted file from a hole, and tombstones are not copied and expire. The client ignored its failed reopen.

**Fix.** A file is deleted only after its handles are gone. So a client returns a hole, and sends a write, only while its [handle is confirmed](loss21-lost-lock.md).
After a failed reopen it is never confirmed again. Tombstones no longer matter for these answers.

**Tests.** `DeletedFileFailsWithoutItsTombstone`, and `HolesAndLockedWritesNeedNoLeader` for the outage.

**Cost.** A client that has been cut off from the metadata servers for 16.7 s waits at holes.

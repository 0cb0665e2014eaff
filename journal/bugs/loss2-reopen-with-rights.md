# LOSS2: a reopen checked the present permissions

**Found by** five model testers. After a session expiry, the writer of a file with mode 0444 got `EACCES`, lost data, or left other mounts stale.

**Cause.** The reopen was a plain open by inode number. When it failed, the client counted the announcement that needed it as sent.

**Fix.** A reopen carries the handle's capability. The leader verifies its signature, user, file, rights and expiry, and then skips the permission check.
A failed announcement is tried with the client's other handles, and then fails the write, `Sync` or `Close`.

**Tests.** `HandleKeepsItsRightsAfterTheModeHasChanged`, and `OnlyAValidCapabilityReplacesThePermissions` against forged rights.

**Cost.** `OpenRequest` has a new field. A user who has closed a file can reopen it with a saved capability for up to 24 hours, which gives no more than
keeping it open would. A client without the cluster key that is suspended until its capability expires needs the present permissions.

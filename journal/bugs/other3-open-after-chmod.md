# OTHER3: an open file or directory was refused after chmod

**Found by** a model tester. A mount could not list an open directory without read permission, and a library client with over 4,096 handles could not read
to the end of a file in a directory that had become private.

**Cause.** The leader checked the read permission for each page of a listing. For a size query it searched only the client's first 4,096 handles.

**Fix.** Size queries carry the handle's capability. A mount with the cluster key lists without the check, which its kernel has made at the open.

**Tests.** `MountListsAnOpenDirectoryWithoutReadPermission` and `OnlyAValidCapabilityReplacesThePermissions`.

**Cost.** Two requests have a new field.

A mount without the key now does so too for the directory's owner, who could restore the permission anyway (`test_open_directory_is_listed_after_chmod`).

**Still open.** For another user's directory, such a mount needs the read permission for each page, because directories have no handles. A capability without a handle would let
the user list the directory for 24 hours after the close, and needs a request for each open. It was not tried.

**Failed attempt.** The mount saved the listing at the open, and used it after a denial. The test passed, but an entry that was renamed between the open and the `chmod` was listed under its old name,
also after `rewinddir`. Each open also read the whole directory.

`ListDataRanges` still uses the bounded search of handles (WRONG51).

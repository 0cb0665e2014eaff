# SEC603, SEC604, OTHER605: the trash and directories that have taken a removed one's path

Found by a model tester.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| SEC603 | A restore put a private directory's file into another user's directory of the same name | Only the caller's permission to write there was checked | The leader refuses another directory that gives anybody more access than the recorded ones | `TrashTest.RestoreIntoAnotherDirectoryWidensNoAccess` |
| SEC604 | Others listed and deleted the remaining entries of a restored directory after `chmod 700` | The entries stay below the old inode, whose mode cannot change | That inode names its copy, whose permissions count as the present ones | `TrashTest.RestoredDirectoryGuardsItsRemainingEntries` |
| OTHER605 | `trash list` and `trash restore` failed as a whole beside another user's private directory | One lookup tolerated only `ENOENT` | That subtree is skipped | `metadata/trash_list_fails_beside_private_directory` |

**Cost.** One field in `TrashState`. The comparison is conservative: it refuses a directory that was made again with a wider mode even below a private one.
A directory that an earlier release has restored does not name its copy, so SEC604 applies to it until its entries expire.

# OTHER67: the removal of a file's last name could send no `IN_DELETE_SELF`

- **Found by** a model tester, as a regression of the fix of WRONG99: 20 of 20 files, if the process that had removed the other name was still computing.
- **Cause.** Until the mount knows that the kernel has applied that removal, it reports one more link.
- **At first** no fix was tried. WRONG99's was kept, because its false `ENOENT` from `link` is worse. It also made WRONG15's use of an old mode beside such removals more frequent: 69 of 8,015 opens, against 15 of 8,069.
- **Fix.** A lookup now waits until the kernel has applied the removal, which [the inode's lock](../inode-lock-wait.md) shows, and reports the real count. Only one that overlaps the removal's request reports one more.
- **Test.** The tester's `mount/last_unlink_sends_no_delete_event`.

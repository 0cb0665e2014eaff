# SEC703: a caller outside the mount's PID namespace made a set-gid program of a foreign group

- **Found by** a model tester. An unreleased fix of WRONG705 caused it. With descriptors on two mounts, a file's owner gave it back to a foreign group, and set the mode 02755.
- **Cause.** The leader trusted the kernel's check of `chmod` and `chgrp` for a caller with unknown groups. `setattr_prepare` uses the inode's cached gid, which another node may have changed.
- **Fix.** Unknown groups no longer count for `chgrp` or a file's set-gid bit. Nor do they for a hard link, which the kernel does not check with `fs.protected_hardlinks=0` (found by reading).
- **Rejected.** Sending the kernel's cached gid with the request. A concurrent `stat` can change it between the kernel's check and the request, so the mount would have to record every gid that it has reported for each inode.
- **Test.** `test_unknown_groups_widen_access.py`.
- **Cost.** WRONG705 was open again for these three calls, until [that record was built](WRONG705-WRONG706-callers-groups-and-capabilities.md).
- **Limit.** A directory's set-gid bit still follows the kernel's check, because every `chmod` of a project directory would otherwise drop it. With a stale gid, its owner can make new files inherit a foreign group, but no set-gid bit.

# LOSS3: `fsync`, `close` and exit did not acknowledge write-behind data

**Found by** a model tester, in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `fsync` returned 0 with none of 48 MiB stored, after a child's exit or on a second descriptor | A flush cleared the handle's dirty flag without counting as a running sync, and only the caller's handle was checked | Every sync is counted, and waits for the buffer of the whole file |
| With full disks, `fsync` and `close` succeeded with 108 of 200 MiB stored | Each close of a copy of the descriptor, as in a child, sends a flush, which consumed the error | The file's buffer counts its failures, and each descriptor compares that count with the one at its open. Nothing consumes the error |
| After `program > file` had exited and a plain `umount`, 307 of 800 MiB were stored | A flush of any exiting process was answered after 1 s, and the mount ended without flushing | Only a process that a signal has ended is answered early. The mount flushes before it closes its session, and logs a failure |

An exit and a shell ignore the error of a close, so `program > file; sync file` would still succeed. The mount therefore logs a failure that
no `fsync` has reported, and keeps it for the next `fsync` of the file.

A second tester found three faults in this fix:

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `SIGTERM` or a user's `umount --force` with storage down, the mount stayed for up to 30 minutes, and its callers could not be killed | A running `fsync` made an open descriptor count as closed, and nothing answered requests during the flush | A descriptor is open until the kernel releases it. The ending mount fails its pending requests, and its agent refuses new ones |
| A normal exit returned while another mount still mapped the old data | The exit waited only until the data was stored, not announced | It waits for the whole sync of a write-behind descriptor |
| `fsync` gave the kept error after another node had emptied and rewritten the file | Only a local truncation clears the error | The inode counts its truncations to size 0. The close reads that count after the failure, and `fsync` discards the error if it has grown |

A `remount` also dropped the kept errors. They are now saved.

**Tests.** `tests/integration/test_mount_write_behind.py`.

**Cost.** A process that exits normally with buffered data waits for the storage servers and the leader, and the kernel ignores signals for it meanwhile.
A descriptor that has had a write-behind error keeps failing `fsync`; the program must open the file again. The mount's process can outlast
`umount`. Each inode has 8 more bytes. Speed was not measured.

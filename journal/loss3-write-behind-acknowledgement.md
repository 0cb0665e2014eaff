# LOSS3: `fsync`, `close` and exit did not acknowledge write-behind data

**Found by** a model tester, in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `fsync` returned 0 with none of 48 MiB stored, after a child's exit or on a second descriptor | A flush cleared the handle's dirty flag without counting as a running sync, and only the caller's handle was checked | Every sync is counted, and waits for the buffer of the whole file |
| With full disks, `fsync` and `close` succeeded with 108 of 200 MiB stored | Each close of a copy of the descriptor, as in a child, sends a flush, which consumed the error | The file's buffer counts its failures, and each descriptor compares that count with the one at its open. Nothing consumes the error |
| After `program > file` had exited and a plain `umount`, 307 of 800 MiB were stored | A flush of any exiting process was answered after 1 s, and the mount ended without flushing | Only a process that a signal has ended is answered early. The mount flushes before it closes its session, and logs a failure |

An exit and a shell ignore the error of a close, so `program > file; sync file` would still succeed. The mount therefore logs a failure that
no `fsync` has reported, and keeps it for the next `fsync` of the file.

**Tests.** `tests/integration/test_mount_write_behind.py`.

**Cost.** A process that exits normally with buffered data waits for the storage servers, and the kernel ignores signals for it meanwhile.
A descriptor that has had a write-behind error keeps failing `fsync`; the program must open the file again. The mount's process can outlast
`umount`. Speed was not measured.

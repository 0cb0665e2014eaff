# WRONG16: a caller's settings were ignored, or taken from another process

**Found by** two model testers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Beside a process with a busy memory map, other processes lost `FAIRFS_WRITE_BEHIND=0` and their job | One thread read all environments, and after 0.5 s an open went on with an empty one | Up to 256 threads read them, one for each process. An open waits for the answer unless it is killed. An unreadable environment turns write-behind off |
| A process with a reused pid got `EPERM` for another user's job | Recent jobs were kept by thread id | The key includes the inode number of `/proc/TID`, which is new for each thread |
| `export FAIRFS_WRITE_BEHIND=0; program > file` buffered | The shell opens the file before the `exec`, and `/proc` shows only its first environment | The first write of each thread to a buffering descriptor reads that writer's variable |

The wait of a write has a timeout, because `mmap` can hold the memory map while it waits for that write. The descriptor then stops buffering.

A second tester found that each new thread's first write could wait for that timeout of 5 s beside an `mmap`, and that
`( echo header; program ) > file` ignored the program's variable, because the shell had written under the same pid. The mount now reads the variable once for each
process and program name, and not again for the process that opened the file. The timeout is 1 s. The auxiliary vector shows an `exec` that keeps the name, unless the process is untraceable or has no random addresses
(`test_exported_variable_applies_after_exec_of_same_program`).

**Redirected output.** If the first write of a descriptor comes from another program of the opener's user, it waits for up to 1 s while the mount reads that program's variables. A job and a buffer grant come with an open, so
for another job or for write-behind the mount opens the file again, and replaces the descriptor's handle (`SettingsAdoption`). A Slurm job is kept, and another user's job fails the write with `EPERM`.
A later writer without the variable turns write-behind off, because it has not accepted that risk. A mapping, a lock or a buffer would stay with the old handle, so such a descriptor only renews its capability in the background.
That costs one read of `/proc` for each open for writing, an inspection before that first write, and an open and a close if the settings differ.

**Remaining.** The variables have no effect on redirected input, whose handle other descriptors share, or on a descriptor to which the shell writes first.
The mount cannot see a shell's variables: `environ_read` (fs/proc/base.c) copies only `mm->env_start` to
`mm->env_end`, the block that the `exec` wrote, and a shell keeps later variables on its heap.
`test_exported_job_applies_to_redirection[shell]` is expected to fail.

**Tests.** `tests/integration/test_mount_isolation.py`.

**Cost.** An open waits while its own process holds its memory map. Each open reads one more file of `/proc`, and each metadata request makes one `stat` there. Each write of a write-behind descriptor reads the caller's name and auxiliary vector there. Not measured.

**AIO.** A tester noted that the auxiliary vector needs the lock that an exec holds, and that an exec waits for its thread's AIO. So reading it on the event loop could deadlock the mount, although Linux 7.3 showed no hang.
A buffered write with `O_DIRECT` now reads the environment on another thread each time, with a timeout. For 4 KiB, the median of two runs rose from 36 and 46 µs to 92 and 126 µs on a busy machine.
The system call of a possible append is still read on the event loop, under the same lock.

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

**Redirected output.** If the first write of a descriptor comes from another program of the opener's user, the mount reads that program's job in the background and renews the
capability with it (`test_redirected_output_is_charged_to_exported_job`). A Slurm job is kept. That costs one read of `/proc` for each open for writing, and one for its first write.
If that job belongs to another user, the program's later metadata requests, such as an `fstat` of its output, give `EPERM`, as its opens do.

**Remaining.** An exported `FAIRFS_JOB` has no effect on redirected input or on the writes before that renewal, and a nonzero `FAIRFS_WRITE_BEHIND` has none at all, because the job and the
buffer grant come with the open. The mount cannot see a shell's variables then: `environ_read` (fs/proc/base.c) copies only `mm->env_start` to
`mm->env_end`, the block that the `exec` wrote, and a shell keeps later variables on its heap.
`test_exported_job_applies_to_redirection` and `test_exported_variable_enables_write_behind_for_redirection` are expected to fail.

**Tests.** `tests/integration/test_mount_isolation.py`.

**Cost.** An open waits while its own process holds its memory map. Each open reads one more file of `/proc`, and each metadata request makes one `stat` there. Each write of a write-behind descriptor reads the caller's name and auxiliary vector there. Not measured.

# The open losses and wrong answers

The target was at most 20 open ids of the kinds LOSS and WRONG, and none that plain calls reach with one fault. It was missed. Of the 27 ids below, two were fixed, and 10 of the other 25 are within that reach.
An id counts as fixed only if every case of its row is. Each file in [bugs/](bugs/) has the details.

| Class | Meaning |
| --- | --- |
| a | There is evidence that at least one case cannot be fixed |
| b | A real attempt has failed, and no other is known |
| c | A fix is conceivable, and was not built |

*Plain* means reachable by `read`, `write`, `stat`, `rename`, file locks or the commands, with at most one fault. The last column is one run of the id's expected failure on Linux 7.3, at a load average of about 100.
Page leases, kernel timeouts, pools and migration have removed no cause in full.

| Id | Class | Evidence or attempt | Plain | Test |
| --- | --- | --- | --- | --- |
| LOSS8 | a | `invalidate_inode_pages2` drops pinned pages, and the mount gets no request if the source is another file system | Yes: a direct `read` into a shared mapping | Fails |
| LOSS23 | a | The two hosts hold the bytes of a plain power loss. Only a third witness for every change would show the difference | No: three failures and a rollback | Fails |
| LOSS50 | b | Waiting for a leader in every case stalled positional writes, and was undone. The write now waits unless the cluster has no leader | No longer: it needs an outage and a stalled write | Fails |
| LOSS60 | c | See below | No: a mapping, and a starved process outside the PID namespace | Fails: 2 of 86 rounds |
| LOSS80 | a | The old hosts get the bytes and messages of a power loss | No: two lost hosts return while a third is down | Fails |
| WRONG3 | b | The kernel raises its size after each write's reply. Two attempts failed | No: `sendfile` | Fails without a mapping |
| WRONG7 | b | `flock64_to_posix_lock` refuses before any request. A current size for appenders gave a false `SIGXFSZ` | Yes: a lock, with no fault | Fails |
| WRONG12 | a | `filemap_splice_read` and loads take no lock across pages | No: `sendfile` or a mapping | The race did not show in 2,700 reads |
| WRONG15 | a | A minimal FUSE file system has the same old `..` and `ESTALE` | Yes: `rename` or `stat` beside other renames | Fails |
| WRONG16 | a | `/proc` lacks a shell's exported variables, so its own writes cannot follow them. The other cases are of class c | Yes: the job and buffering of `read` and `write`; the data is right | Fails |
| WRONG18 | c | Written units would have to change their group. Moving the group broke other files' layouts. After `fairfs migrate`, a sparse file's overwrite still gave `ENOSPC` | Yes: `write`, with full disks | Fails |
| WRONG20 | a | The kernel uses its size without a request, and without a lease no value is right | Yes: an append under `RLIMIT_FSIZE` in a failover, and `statx` | Fails; the race for `EFBIG` did not show |
| WRONG21 | a | A load runs no code that could check a lease | No: a mapping | Fails |
| WRONG23 | a | Two members differ in some state of any protocol. Two attempts made acknowledged data unreadable | No: two faults | Fails |
| WRONG24 | a | A minimal FUSE file system gets no request for either call | Yes: `flock` of a directory | Fails |
| WRONG27 | c | See below | No: `sendfile` | Fails |
| WRONG28 | b | `O_PATH` and bind mounts send no open. A handle for each lookup kept removed files' space | Yes: `fstat` of an `O_PATH` descriptor | Fails |
| WRONG29 | Fixed | Each group service is asked by itself | | Passes |
| WRONG42 | a | `generic_copy_file_checks` refuses before any request | No: `copy_file_range` | Fails |
| WRONG58 | a | The request has no address, so no reply is right in both cases | No: io_uring and a mapping | Fails |
| WRONG63 | b | Raising the size by notification gave stalls of 40 to 77 s | No: a mapping or `sendfile` | The race did not show in 4,239 stores |
| WRONG68 | a | The request equals that of a write at the old end | Yes: `pwritev2` of an untraceable process | Fails |
| WRONG73 | Fixed | The kernel's removal of capabilities identifies a program's truncation | | Passes |
| WRONG85 | a | A minimal FUSE file system has the same `ESTALE` | No: `mkdir` | Fails |
| WRONG86 | a | A minimal FUSE file system gets no request. Without leases no owner is right; the case of a directory is of class c | No: `fchmod`, `futimens` | Fails |
| WRONG98 | a | `filemap_get_pages` takes a locked page, and the old size gives a false end of file. One attempt caused a loss | No: `sendfile` and a mapping | Fails |
| WRONG112 | a | The reply to a write has no offset | Yes: the position after `write` | Fails |

## Ideas that were not built

Those for WRONG27, for the first open in LOSS60 and for the buffer grant in WRONG16 have since been built; see their files.

**LOSS60.** The script had never run outside the namespace. There, with `SCHED_IDLE`, it loses stores beside `chmod`; beside `link` it lost none in 118 rounds.

| Idea | Why not |
| --- | --- |
| Wait for the inode's lock without a timeout | The lock's next holder can wait for a page whose read waits for the size. That deadlock and the starved thread look the same |
| Fail that read | It replaces the loss by `SIGBUS`, also where the timeout now does no harm |
| Put a marker in the reply's attributes, and poll for it | The kernel discards the pages only after it has stored the attributes |
| No timeout before a file's first open | That cannot deadlock, but helps no file that stays open |

**WRONG27.** As far as I know the source, `fsopen` with the mount's device gives root's agent a new path to the same superblock at any time. A user's covered mount would keep the fault.

**WRONG16.** Following each program that uses an inherited descriptor needs a read of `/proc` in every `read`, and a buffer grant after the open. The shell's own writes would keep the id open.

## SQLite's "database is locked"

It is no false conflict. SQLite polls for 5 s, and a worker that has just committed takes the lock again before the sleeping ones wake. So the last worker waits for most of the run,
and fails if that passes 5 s. On a loaded machine, one worker made 7.7 transactions a second and eight made 6.0, with a longest transaction of 8.1 s, so contention costs little.
A trace of one transaction has 13 lock changes, a create, a `chown`, three syncs and an unlink, and each is a commit. The 200 transactions of the benchmark would need 40 a second, which is
[the limit of those commits](everyday-speed.md#with-a-flash-pool). The remedy is locks in the leader's memory, which is no small change. A longer busy timeout avoids the error.

## Dead code

No function or member of `src/fuse` is unreferenced, except one that only tests call. I did not measure which branches the tests never reach.

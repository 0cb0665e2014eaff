# The kernel's entry and attribute timeouts

## The problem

The kernel kept attributes for 10 ms, and no entry of a file. So each `stat` took two requests, 24 us. Longer entry timeouts had been [rejected](leases.md#names),
because only `FUSE_NOTIFY_INVAL_ENTRY` ends one, and that takes the directory's lock, whose holder may be waiting for this mount's acknowledgement.

## Options

| Option | Result |
| --- | --- |
| A change waits for the timeouts, as before | `ls; mkdir x` would wait for the whole timeout, and `rm -r` once for each directory. |
| Acknowledge after `INVAL_ENTRY` | The mount's own `mkdir` holds the lock until its notice is acknowledged, so it always waits for the timeout. |
| `FUSE_NOTIFY_INC_EPOCH`, which takes no lock | As far as I know the source, an entry of an old epoch is detached, with any mount on it and with the path of a working directory. Not tried. |
| Acknowledge at once, and hold the directory's permission checks | Chosen. |

With `default_permissions` the kernel checks a directory's attributes before it uses any of its entries, and `INVAL_INODE` of attributes neither waits nor loses a race with a reply.
So a notice invalidates them, and the next `getattr` of the directory waits until the agent has expired the entries with `FUSE_EXPIRE_ONLY`. A walk that has already passed the check overlaps the change.
A caller that sends the `getattr` under the directory's lock blocks the agent, and is answered when the timeouts end.

| Choice | Reason |
| --- | --- |
| At most 250 ms, not the rest of the lease | It bounds that wait. 5,000 files that are read in turn then miss the cache for about half of the time, which is 3 us a call by calculation. |
| A quarter of the time since the directory's last change | A directory that keeps changing gets none. |
| None with under 1 s of lease left | A timeout starts when its thread runs. Beside a paused mount, that thread may now be late by 1.19 s. It was 0.44 s in the worst case, and 1.7 s just before a renewal, where it is now 1.5 s. |
| The expiry waits until each thread has applied its reply | A revalidation holds no lock. The thread's next request or its state in /proc shows it, with no time limit. |
| No entries for missing names, files with several links, open files or a thread id of 0 | The guards for link counts need their lookups, and the last two can hide an unapplied reply. |
| Before Linux 6.5, only subdirectories, for 10 ms, after 5 s | Without `FUSE_EXPIRE_ONLY` the entries must time out. |

## What no longer sees a lookup

- A rename whose source came from the cache, and whose destination another node had just made the same inode, succeeded on both nodes: the kernel sends no request for it.
  The destination now gets an alias while the source's entry is revoked. Without that, `test_one_of_two_renames_of_cached_entry_succeeds` fails for files and directories.
- After a repeated walk had ended with `ENOENT`, the thread's next call still counted as that repetition if it used cached entries. A replaced symlink then gave a false `ENOENT`
  (`test_cached_name_stays_usable_while_it_is_replaced`). A repetition is now recognized by its lookup of the file.
- A model tester found that a `stat` of a file that was being replaced returned the attributes of the thread's last lookup, from an earlier `O_PATH` open and before an acknowledged append, in 22 of 300 attempts.
  I had seen that path and taken it for negligible. A file with a recent entry timeout now gets `ESTALE`, and the kernel repeats the walk. `inotify_add_watch` repeats none and returned
  that error, so a traceable caller of it gets the old attributes (`test_watch_of_replaced_file_succeeds`). An untraceable one still gets `ESTALE`, as part of WRONG28.
- A rename, or a lookup of a moved directory, moves an entry with its timeout, so it revokes the new parent. An unlink keeps the directory's lease, so it revokes by itself.
- The link counts, the check for a running program and the read-ahead across files take the name from `KernelTimeouts`.

The same tester saw a rename across directories in parts, in 30 of 312 combinations: one node had the new link count of the destination while a paused one still found the source. A read waited only for the notices of its own inode.
A change of names now gives all of its inodes the notices of all (`DestinationOfRenameIsUnreadableWhileItsSourceIsCached`).

`tests/mount_model/kernel_timeouts_test.cc` models entries, locks, replies that are applied up to 1 s late, and pauses of the mount. It fails within 4 seeds without the hold, without the revocation after a rename,
without that rename's inherited replies, or without the wait for threads. Its first version let a lookup make an entry without the lock, which gave a false failure.

## The open

I expected the timeouts to fix `import xarray`. They removed only 1,800 of its 8,500 requests, of about 10 us each, while each of its 498 opens took 426 us.

- The agent raised and probed the size at every first open, because the kernel may have discarded a reply. But if all replies since the inode's creation or last close had one size, it has that size (`ReportedSizeTable`).
- Another thread read the caller's environment. The settings are now kept for 5 s by the auxiliary vector and the cgroups, which need no lock on the memory map. The vector identifies an `exec` only with
  random addresses, so other processes are inspected as before.

Together they made that open 34 us. I did not measure them separately. [The speed of everyday work](everyday-speed.md#with-a-flash-pool) has the results.

# Opens for reading without log entries

## Problem

When a job starts, 4,000 nodes open the same 1,000 libraries. Each open and each close was a log commit, so that took about 5 minutes, and another
job's create, allocate and close took 193 ms meanwhile. The target is 30 s, which leaves the leader 7.5 us for an open and its close together. A `stat` takes 4.

A logged handle keeps a removed file. `Inode::handle_count` also guards contents leases, owner notices, `ETXTBSY`, purges and the reachability of a file without a name.

## Options

| Option | Objection |
| --- | --- |
| Handles in the leader's memory, reclaimed after an election | A close is still a request. The leader keeps 4 million entries, each election needs all of them again, and a reclaimed handle needs a proof |
| Handles are logged once they have been open for some seconds | A mount keeps handles for 5 minutes, so it would log every one |
| Every read open is unlogged, and each removal asks all clients | Every removal of a file that was read would free its space seconds later |
| **One logged handle of the leader stands for all unlogged ones, and is recalled when the file is removed** | Only files with many readers gain. A file's first open needs a commit in every design that marks the file |

The *shared handle* counts in `handle_count`, so every user of that count stays right without a change, though it errs towards "open". The leader keeps nothing for an unlogged handle, so
there is no close and no recovery. Any request that names the handle, such as a lock, first replaces it through the reopen that an expired session already needed.

## Why no open file is deleted

`metadata/shared_handle_table.h` has the steps of a recall. The shared handle closes only after every session that may have unlogged handles has acknowledged or ended.

- The reply with an unlogged handle waits until the shared handle and the session's flag are in the log. So each later leader knows both.
- An open that is executed after the recall began is logged. A reply from before it may arrive after the acknowledgement, so a client discards the unlogged reply of any open that a recall has overtaken.
- A client acknowledges only when it has no unlogged handle of the listed files. The acknowledgements are not logged; a new leader starts another recall.
- A session that expires loses its handles as before, and learns that from `expiry_count`.

Two traps cost no data but space. A delayed attempt could be logged after a retry had been answered as unlogged, and nobody would close it; so a retry after an unknown outcome asks for a logged handle.
And the leader could wait for a client that never saw its unlogged reply; so a client asks for unlogged handles only once it has begun to send keep-alives for good.
A client that stays alive but never acknowledges is evicted after 10 minutes.

A user without the cluster key may reach a file by id only through a name or a handle. If neither is on record and the session may have an unlogged handle, the request waits for a recall.

`UnloggedOpenTest` removes files under 32 readers, with elections, lost and late messages, pauses, crashes and an expiry. It detects a client that acknowledges without replacing its handles.

## Measurements

`metadata_benchmark --disks-per-server 24 --phases shared`: 4,000 connections each open 1,000 empty files by a path of two components. Single runs as in [metadata-scale.md](metadata-scale.md).
They take no leases and make no lookups, as a mount would, and no capability is signed.

| | 4 million opens | Leader's thread for each | p99 of another job's create, allocate and close |
| --- | --- | --- | --- |
| Unlogged opens | 88,000/s, so 45 s | 8.1 us | 183 ms |
| Three network threads instead of one, and a hash index of the sessions | 32.0 s | 7.9 us | 31 ms |
| Slices of 150 us instead of 400 | 35.2 s; 99,000/s in a run that other work disturbed | 8.7 us; 9.8 | 13 ms; 14 |
| The same with 400 connections, so a tenth of the opens | 3.7 s | 8.8 us | 12 ms |
| Fewer moves of inodes, clock readings and hashes of the job; 4,000 connections | 34.3 and 32.6 s, against 37.7 in a run between them | 8.4 and 8.0 us | 16 and 15 ms |

The one network thread needed 11 us for the system calls of a request. So the backlog was in the sockets, in order of arrival, and the leader's fair queue was empty.
With three, the backlog reaches that queue, and the other job waits only for the turns of the event loop that its commits need. The shorter slices add about 3% of wake-ups.

**The target of 30 s is missed** on this busy machine. The leader's thread is now the limit: before the last change, a third of it resolved the path, mostly by decoding and moving three inodes, and 8% read clocks.

# The speed of everyday work

All times are from an 8-core virtual machine that runs the whole cluster. docs/performance.md has the final figures.
Single runs differ by up to 50% with the host's load, and the comparisons below are single runs that did not alternate.

## What one step costs there

| Step | Time |
| --- | --- |
| A request from the kernel to a sleeping mount on another core; on the same core; to a polling mount | 100-160 us; 18 us; 30-50 us |
| A read at the leader, from the program | 0.4-0.7 ms |
| A commit, with etcd's log in memory. The three members use about 4 ms of CPU time for it | 2-3.5 ms |
| A 2 KB write: one flush on two disks, no seek | 2.4 ms |
| A cold 1 MiB read: one seek and the transfer | 12.5 ms |

I had blamed the first figures on an overloaded machine, but an idle one gave the same. Waking an idle virtual core takes about 45 us.

## Rooflines with those costs

| Work | Serial steps | Limit | Result |
| --- | --- | --- | --- |
| Second `import xarray` | 6,500 kernel requests | Local + 0.26 s | Local + 0.63 s; the poll probably ends while Python computes |
| `open_mfdataset`, for each file | 2 commits (access time, `flock`), 40 kernel requests | Local + 3.3 s | Local + 9.4 s |
| `ncra`, for each file | 1 commit (`flock`), 39 kernel requests; 8 disks need 0.8 s in all | Local + 2 s | Local + 5.7 s |
| `find`, `du`; `ls -l` | 1 kernel request for each file; 3 | 0.8 s; 2.4 s | 1.2-1.3 s; 3.0 s |
| `tar x`, for each file | 2 commits (create, times), 1 write, 10 kernel requests | 130/s | 115/s |
| Create or remove, 8 ranks | 1 commit; a rank that misses a batch waits for 2 | 1,600-3,200/s | 1,600; 2,000/s |
| `stat`, 8 ranks | 1 kernel request, on one thread; 32 lookups and a listing for each rank | About 45,000/s | 32,000/s |

5,000 creates/s from 8 ranks need a commit of under 1.6 ms, and 200 files/s of `tar` one of 1.1 ms. Replying before the commit would reach
both, but a new leader could then lose a name that another client has seen.

## Changes

| Change | Before | After |
| --- | --- | --- |
| The mount polls for 250 us after a request | `ls -l` 7.7 s, `du` 3.2 s, second import 1.9 s | 3.0 s, 1.2 s, 1.4 s |
| Missed lookups fetch the listing (with polling) | 9,900 stats/s, 8,008 requests | 32,000/s, 264 requests |
| Read-ahead across files (with both of those) | `open_mfdataset` 23.1 s, `ncra` 27.9 s | 12.0 s, 9.9 s |
| Calls go to etcd's leader. Measured on the old code, grouping eight starts by whether the members' CPU times showed forwarding | A commit 2.4-3.0 ms, in six | 2.2-2.4 ms, in two |
| Closes and access times wait up to 5 ms for the next commit | 3 commits for each file of `tar`; 63/s | 2; 92/s with all of the above |
| A mount keeps a directory's lease through its own changes | 4 requests for a create, 3 for a removal; 1,100 and 1,240/s | 2 and 1; 1,510 and 1,660/s. `tar` 94/s |

## Tried or considered

- `GOMAXPROCS=1` or 2 for etcd cut its context switches by 30%, but commits took 2.1-4.8 ms against 2.7-3.8 ms in nine alternating runs. `GOGC=800` showed no gain either.
- Kernel entries with long timeouts, from `READDIRPLUS`, would remove the request of `du`. Dropping one needs the directory's lock, so two
  mounts that change one directory would wait for the timeout. `ls -l` would still ask for each ACL.
- Sending the access time later would save `open_mfdataset` a commit, but would overwrite a time that `tar --atime-preserve` restores.
- A shared `flock` under a lease would save NetCDF its commit, but a paused mount would lose the lock after 2.6 s.
- In `ncra`, 38% of the mount's CPU time zeroes new pages for its cache.
- The first checkpoint beside `ncra` kept all its data and filled the machine's memory. The benchmark's disks now have 1 GiB.

## 4,000 clients that load the same files

This misses by a factor of about 17, extrapolated from 500 files. Each client's first open of a file is a transaction that stores a handle, the inode and the reply.
The leader's thread is saturated at about 14,000 opens/s with their lookups, access times and polls. Its profile is flat and waits for
memory: 12% is the tree of a file's holders, and 10% the maps of sessions and holders. The other job's opens have a p99 of 150 ms; I did not
separate the leader's queues from the 8 cores being oversubscribed.

The target needs 200,000 opens/s, so tuning cannot reach it. The design that could, which I did not build: a listing carries the layout
and a read capability of each file without writers, a read-only open under the inode lease stays local, and the mount registers a handle
only when it gets a notice or takes a lock. The leader must then keep a removed inode until its notices are acknowledged, also across an election.

## With a flash pool

`tools/everyday_benchmark.py --flash --ranks 16 --scale 0.5` on a 32-core virtual machine at a load average of 55 to 90, at real-time priority, three runs of each build in turn.
conda-forge had no mdtest, so the ranks are Python processes that make its calls. The later build also has changes to the event loop and the metadata servers.

| Work | Before | After |
| --- | --- | --- |
| Warm `stat` of 1,000 files (us) | 34, 36, 37 | 3.7, 4.0, 3.8 |
| Second `import xarray`, as a multiple of local | 1.9, 1.8, 2.1 | 1.2, 1.6, 1.4 |
| Classic NetCDF (MiB/s) | 13, 12, 11 | 39, 36, 36 |
| The same with write-behind | 12, 11, 10 | 139, 128, 136 |
| `tar x` (files/s) | 247, 230, 231 | 236, 265, 249 |
| Creates in 16 directories; `stat` of them | 3,741, 3,649, 3,692; about 30,000 | 4,346, 4,691, 4,766; about 48,000 |
| Creates with 3,901 bytes in one directory | 470, 430, 441 | 455, 473, 481 |
| SQLite: transactions/s; errors in 200 | 24, 21, 21; 0, 0, 0 | 23, 22, 21; 0, 1, 1 |

| Change | Its gain, in single runs |
| --- | --- |
| The only writer answers a read past the end from its lease. `ncgen` makes no other reads, so the rule that a read passes other buffered writes gained nothing here | NetCDF from 12 to 35 MiB/s, and from 11 to 113 with write-behind |
| Three files of /proc stay open between writes | They were 17% of the mount's time. Not timed alone. A file of 128 MiB once reached 171 to 208 MiB/s |
| [Kernel timeouts, and a cheaper open](kernel-timeouts.md) | `stat` and the import |
| No unlock at a close after an unlock of the whole file | One of SQLite's 20 commits for each transaction, and no visible time |
| A busy directory's name is checked in its parent's cache | With 16 mounts in one directory, 8.6 requests to the leader for each file became 7.0. 1,528/s became 1,587 and 1,739 |
| A lookup in a contended directory reads the committed state | 2,844, 2,884 and 2,676/s. A file's attributes still wait for the commit, because an old owner must not follow the notice of a `chown` |

The other rows are bound by the commit. In a trace of system calls it took 0.65 to 0.75 ms inside etcd, and 0.4 ms in gRPC and the switches between threads.

| Work | Serial steps for each file | Limit at 1.3 ms |
| --- | --- | --- |
| `tar x` | The create, a write of 0.4 ms, the times | 330/s |
| 16 ranks with a directory each | The running commit, and then its own | 6,150/s |
| One directory on one mount | One commit under the kernel's lock of the directory, and often the rest of another | 770/s |
| SQLite | 19 commits, of which 13 are locks | 40/s |

SQLite gives up after 5 s of polling, and its backoff favours the worker that has waited least. The 200 transactions take 8.5 s, and the longest wait was 3.9 to 4.7 s in runs without an error.
So the error is a matter of chance in both builds.

Not built:

- Locks in the leader's memory, which holders claim again after an election. That would remove two thirds of SQLite's commits.
- A reply to a create before its commit, with a reserved file id. The kernel's next permission check, which is outside the directory's lock, would wait for the commit. A failed create would then be visible to inotify.
- Two appends in flight, for the ranks with a directory each.
- No commit for `fdatasync`. Other nodes would see an old modification time after it.

# The mount: parallel writers of one file

All figures are from `tools/mount_benchmark.py main-job` (250 writers, 64 KiB pieces, a new 1,000 MiB file about
every 2.5 s) on a busy 32-core machine, unless stated. The library's figure in the same run is in parentheses.

## Problem

The kernel holds a file's inode lock during a FUSE write that extends the file, even with
`FOPEN_PARALLEL_DIRECT_WRITES`. A checkpoint always grows, and a write takes tens of milliseconds under load.

## Options

| Option | 4 mounts, MiB/s | Notes |
| --- | --- | --- |
| One kernel inode for each file (`-o noalias`) | 269 (398) in 4 s; 220 (335) in 10 s | 66 to 68% of the library |
| One kernel inode for each writing process (default) | 403 (412), 401 (414) | 97 to 98% |
| The kernel's writeback cache | Not measured | `write()` would return before the data is durable |
| A preloaded library | Not built | The mount reaches the target |

I expected `noalias` to fall to one write at a time, about 20 MiB/s for each mount. The probable reason that it
does not: the leading rank extends the file, and the ranks behind it write inside the size, in parallel. It stays
as an option because aliases do not share mapped pages.

## The next bottleneck: opens

With one mount the first run gave 340 MiB/s (413), and a p99 of 823 ms for writes including the open. Timing
the calls showed that the last of 250 simultaneous opens took 3.7 s on the loaded machine. The kernel has one
dentry for a name, so each process that gets its own alias invalidates it, and these lookups run one at a time.
Each open made up to four lookups (two before and two after the `ESTALE` that redirects it to its alias), and
each lookup three round trips, because it resolved the exact size.

Now, once several local processes extend a file, every lookup returns an alias at once and reuses the last
exact size. A trace counted 1,078 lookups for 500 opens. I could not isolate the gain from the machine's noise:
the runs after it gave 341 (413) beside a file system test suite, and 382 (410).

The remaining two lookups are a failed revalidation and the lookup after it. FUSE sends the same request for
both, so answering the second from a cache could give a later system call a stale name. I left it.

## A byte loop

One mount's thread was 75% busy at 380 MiB/s, and 26% of that was `Buffer::CopyFrom`: GCC 12 compiles
`std::ranges::copy` from `const char` to `char` as a byte loop. With `memcpy` the bandwidth did not change (379,
377), and the read p99 went from 16.8 ms (under the profiler) to 14.6 and 15.7 ms.

## Failures

- **`open` returned `ESTALE`** in one benchmark run. The kernel retries only once. If the file's last handle
  closed between the two attempts, the assigned alias was forgotten and the retry was redirected again. The
  mount now remembers the redirected thread. `test_brief_concurrent_opens_for_writing_never_fail` failed in five
  of six processes before the fix.
- **Forked processes shared a client id**, found by Zarr under `multiprocessing`. Abseil seeds generators from a
  pool that `fork` duplicates. Event loops now take their seed from the kernel.
- **My first weights benchmark gave the lighter job more** (298 against 190 MiB/s). Its 64 writers kept creating
  and deleting 16 MiB files in one directory, which the kernel serializes, and neither job was backlogged. With
  existing files in separate directories the shares are 97% or more.
- **IOR's MPI-IO back end could not open the file `f`.** It fails on a local file system too, and works with a
  longer name.

## Races between the requests of one system call

The kernel sends one lookup for each name and then a request for the inode, and another client can act in between.
`test_mount_races.py` failed in 5 of 5 cases before the mount kept state for each thread's path walk.

| Race | Fix | Rejected |
| --- | --- | --- |
| Another client renames `a` to `b` between the two lookups of `rename(a, b)`. The kernel sees one inode twice and reports success without a request | Consecutive lookups of different names never get the same node id | `ESTALE` for the second lookup uses up the kernel's only retry. A node id for each name would split the page cache of renamed files |
| The file is deleted between its lookup and `getattr` | Reply with the attributes of the lookup | An attribute timeout would make `stat` stale |
| It is deleted before another request, and again during the retry | The lookups of a retry open the file, or read the symlink | Doing so for every lookup costs two log entries each |
| It is replaced during a size query, which gave `ENOENT` for a name that always existed, in the library too | Look the name up again | |

Directories and special files cannot be opened on the server. Their second failure gives `ENOENT`, which is right for a
removal, and wrong if `rename` has replaced them twice during the call.

## pjdfstest

Device nodes are refused, so I removed them from the suite's loops over file types. 5,752 checks then passed, 9
were failures that the suite expects on Linux, and 83 failed. Of those, 68 still need device nodes. The other 15
open a FIFO without permission: the kernel opens FIFOs itself, and checks their mode only with
`default_permissions`. They pass with that option. It is not the default because, with no attribute cache, it
adds a round trip for each path component.

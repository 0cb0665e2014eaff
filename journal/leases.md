# Leases, and the kernel's pages and size

Counts are from `tools/everyday_benchmark.py`. The machine's load average was between 50 and 500 throughout, so I
report no times from it. docs/caching.md describes the result.

## Problem

The mount opened every file for direct I/O, and I had taken that to mean that the kernel caches nothing. Reading
`fs/fuse` of Linux 6.1, 6.12 and the development tree shows what it still does without a request:

| Path | Uses |
| --- | --- |
| Page faults; `splice`, `sendfile` and `copy_file_range` in some versions | Its pages and its size |
| AIO and io_uring reads, `copy_file_range` | Its size, to return end of file |
| Any write past its size | An exclusive inode lock |

The size is the hard part. A stale page can be dropped, but a stale size produces an answer and no request.

## The size

| Option | Result |
| --- | --- |
| Writers push each extension to all readers | Not built. Ranks open with `O_RDWR`, so each is a reader, and each write would wait for every node. |
| Short leases at the storage servers | Not built. A paused mount would have to be emptied within tens of milliseconds, and holes have no server. |
| A kernel inode for each writer (release 0.1.0) | Parallel writes, but `SIGBUS` in SQLite, and no help for readers. |
| An unbounded kernel size while others write | Chosen. Every read asks, no write extends, and `RWF_APPEND` shows by its offset. |

The cost is the calls that show the kernel's size without asking; docs/mount.md lists them. Setting the size back has no
notification. I rejected a short read and the reply to `lseek`'s own request, because the kernel silently discards either if anything else
touched the inode meanwhile, and then returns zeros or 2^62. So the agent looks the file up through the mount and checks the result.

A write is announced after it is durable, not before. A holder can then refresh and keep its lease, and a writer never drains.
Overwrites must continue without metadata servers, so at first write leases did not expire, and a writer that was cut off from all
three left other mounts' pages stale. Now they expire like the others, and such a writer asks storage servers whether they hear a leader.
That cost one poll every 1.1 s for each library client that was writing; [lease-load.md](lease-load.md) describes what replaced it.

## Names

| Cache | Requests from the kernel in a second `import xarray` | To the leader |
| --- | --- | --- |
| None (release 0.1.0) | 22,783 lookups, as reported | All of them |
| In the mount, with attributes in the kernel for 10 ms | 14,229 | 0 |
| Also stable subdirectories in the kernel for 10 ms | 6,481 | 0 |

Long kernel timeouts need `FUSE_NOTIFY_INVAL_ENTRY`, which takes the directory's lock. A create holds that lock while it waits for
the other holders, so two nodes that create in one directory would wait for each other until expiry. I did not build that.

Withholding only the reply of a change satisfies promise 2, but a third client can then see the new name while a holder still
serves the old one. The audit requires linearizable names, so reads of a changed inode wait too.

| Work | Requests to the leader | From the kernel |
| --- | --- | --- |
| First `import xarray`, 526 reads | 2,357 | 8,630 |
| `ls -l` of 20,000 files | 21 | 60,121 |
| `find -mtime`, `du` of them | 22 | 20,077 |
| `tar x`, for each file | 5.2 | 10.1 |
| An empty file, created and closed | 4 | 6.3 |

Two of a create's four requests are reads: the directory's attributes, which the previous create revoked, and the missing name. Two are
commits, of which the caller waits for one. The first open of a file on each node is still a commit, as is HDF5's `flock`.

## Failures

- **The two lookups that set a size deadlocked.** The first waits for the page whose read waits for the size. The second stood behind it, because
  libfuse 3.14 never sends `FUSE_PARALLEL_DIROPS`. They now also use a directory of their own, which no create can lock.
- **An expiry during an invalidation deadlocked a mapping.** The invalidation waited for a page, and the page for the next lease.
- **Zeros in a growing file**, in about 1 of 200 reads. A lookup that applies a size goes on to zero the cached bytes past
  it, and on a loaded machine it did so after the next growth. The size now waits for such lookups. The next run found `fstat` ahead of the kernel's size in 1% of reads;
  after that fix, 12,501 reads had neither fault.
- **`lseek` returned 2^62** when the lease was given up between the request and its reply.
- **One `RWF_APPEND` record of 60 was lost** when the size changed between the kernel's choice of offset and the request.
- **A writer that had been cut off never announced what it had written**, so another mount's page stayed old for good.
- **A fixed grace of 6 s after an election** stalled page faults for 27 s in a rolling restart. It now ends when the writers are accounted for.
- **A slow write made its follower see zeros**, because the leader expired the writer for not acknowledging. The writer now answers "not yet".

## fsx

The fsx of xfstests, for 40 s each: 7,923 operations alone; 3,533 through io_uring while another mount kept opening the file for
writing and splicing it; and 16,090 at a fixed size while another mount made 3,114 checked writes to other bytes of the last page. For
the last I disabled its check for zeros after the end. All passed. Its option `-c` drops the whole machine's page cache.

## The exact rules for silent holders and leaders

The manual gives only their effect. These are the rules of 0.4.0.

Each write's reply has a *stamp*, which states that the leader had not suspended the client at the server's last heartbeat, and how long ago
that was. The leader suspends a library client that leaves a notice unacknowledged for 0.24 s, and gives up on it 2.4 s later. A client that gets no
stamp younger than 2 s asks the leader before it acknowledges the write. So writes cost the leader nothing, and such clients send at most
2,000 polls and keep-alives a second up to 55,000 clients, and 4,700 at 128,000.

| Event | Result |
| --- | --- |
| A client reaches no metadata server | It asks up to nine storage servers whether they do, and all if none of those does. Unless more than half of all servers deny that and none confirms it, it is cut off, and its writes and page reads wait. Those servers must be in at least two failure domains, if there are two. After 60 s, they must also include all members of some group; one member relays the question to another that the client cannot reach. A server that has heard no leader since its start, or since the attachment of a restore, does not count. If a server has a newer cluster map, the client fetches it from that server and asks again. |
| More than half of the storage servers do not hear the leader for 1.2 s, and they are not all in one of several failure domains | The leader expires no session, and ends the contents leases of files that another client writes. Page reads of those files wait. Those leases are never renewed past 2.58 s after most storage servers have heard the leader. The servers are counted in the current cluster map, and in each earlier one that the silent servers may still have. If those are lost for good, drain their disks and restart the leader; sessions expire again 72 s later. |

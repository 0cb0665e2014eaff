# Page leases, and sizes by notification

## The problem

A mount dropped its pages *after* another client's write. Between the write and the drop, a third party could read the new data and tell the mapper,
whose store then went to an old page (LOSS47). Two mounts could have dirty pages at once, so their write-backs and truncations waited for each other
(WRONG64, HANG29). Size changes ran beside page reads, which needed holds, timeouts and seven guards in one class of 1,800 lines (WRONG63).

## The protocol

A client has two rights on a file: to cache pages, and to send writes. Between clients they exclude each other. A mount with a descriptor
for reading and writing needs both, which makes it the only user. `AccessLeaseTable` serves requests in order.

| Choice | Reason |
| --- | --- |
| The whole file, no ranges | Two mounts with disjoint dirty ranges still deadlock in their truncations. |
| The open and each announcement grant the right to write if nobody has pages | Ranks send no further request. |
| A read-only mount needs no right while the file has no other writer | The contents lease already makes a writer's open wait for the drop. Programs and libraries load as before. |
| A grant is a notice | A reply can be overtaken by the recall. Discarding such a grant never makes progress, and deferring the recall deadlocks if the request was retried. |
| A recall is two notices | The drop of pages must end within the lease. The writes in flight can wait for a job's limit, and must not cost the writer its leases. |
| The notice after each write stays | It carries the size, and covers a writer that went silent with a write in flight. |
| Exclusive access waits for a silent writer's session, shared access only for its leases | Only a dirty page can lose data to a late write. |
| The copies of original pages stay | Every election and every pause of 2.2 s ends the leases. Without the copies those stores would fail or replace other bytes. |
| Truncations take no right | The leader orders them, the notice drops the pages before the reply, and a write-back cannot extend a file. |

A recall never waits for a page read: the read proves that its pages are gone, so the mount invalidates the gaps between the waiting reads, and splits
a running invalidation when another arrives. A recall does wait for the reads that preceded the grant, for up to 1 s, and then 2 ms for their threads.

## Sizes

`KernelSize` keeps a lower and an upper bound of the kernel's size. `FUSE_NOTIFY_STORE` raises it, also during a truncation or `fallocate`. Only a reply
lowers it, so the probe stays for that. A read of the last page is answered once the bounds meet. Other replies are discarded unless they carry the present size.

A probe that lowers the size then locks the last page and clears its end, at any later time.

| Version | Result in the simulator, without faults |
| --- | --- |
| Lower only while each waiting read has its data; fail a read that an old probe could damage | A failed read at seed 2. A read can arrive between the reply and the lock, and the kernel's retry takes the lock again. |
| Also delay remote growth and local extensions until the probes have returned, and serve pages at the old size meanwhile | A failed read at seed 16. The lowering had begun during a local extension. |
| Also start no lowering during one | A busy loop, because a read asked for a lowering that could not start; then clean. |

A real kernel then showed `SIGBUS` beside truncations on two mounts (`mount/size_changes_give_sigbus`). The model has no truncation through a mount. It took three fixes:

- A truncation that waited for the probes had already made the kernel ignore their replies, so the lowering now stops for it.
- A probe waited for a read, the read for the lease, the lease for the other mount's truncation, and that for this mount's delayed growth. So a file with pages is lowered only under the
  page lease, and a recall waits for the probes. A notice waits 100 ms for that lease, and is then acknowledged with a size that is too large, which no read can see.
- A probe that had lowered the size still needed its confirmation while a truncation waited for it.

A load of writes and mapped reads on three mounts then showed a lease expiry every 12 s. A local write had completed a raise whose notification waited for a read, and no probe saw a change.

## What stays, and why

- **The unbounded size.** After an expiry it is the only thing that makes `sendfile` and io_uring ask a paused mount; with the old size they end early. Beside hundreds
  of writing nodes, a real size costs each extending write a notice for each node. So WRONG20 and WRONG42 stay.
- **Aliases were not built.** An alias with a real size has the second cost too, unless it cannot read. One with the unbounded size needs all of today's transitions. They would
  keep that size from other descriptors on a writing node, and give kernels before 6.2 parallel writes. `KernelSize` and `KernelPages` each describe one kernel inode, and aliases may now follow them.
- **The repair of reads into mappings** (LOSS8), **the reading of `RWF_APPEND`** and their code in `process_inspector.cc`. Without them, calls that are right today would be silently wrong.
- **Cached descriptors** were not built, because readable descriptors stay direct.

## Costs

- Another mount's page read now drops dirty pages, as its write did before. That widens LOSS8 for a direct read from another file system.
- A page read through a writable descriptor waits up to 20 s for a dead writer, where it waited 2.6 s.
- Nodes that map one file at the same time take turns, where they merged bytes.

## Measurements

All on one machine at a load average of 75 to 105, so they are only indications.

| Measurement | Before | After |
| --- | --- | --- |
| 64 writers of interleaved 64 KiB on one mount, 4 modelled disks, 5 s, alternating (MiB/s) | 190, 182, 167, 180, 190, 189 | 188, 187, 139, 188, 188, 196 |
| 18 processes on each of two files and three mounts write 100 bytes and load them through mappings (slots in 12 s) | 5,340 and 9,605 | 2,493 and 2,941 |
| Lines of `src/fuse`, by these changes | | 550 more |

The simulator's election case passed 200 seeds. Its pause case fails a read at seed 16 (WRONG63).

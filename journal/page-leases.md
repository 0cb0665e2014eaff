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
| Exclusive access waits until a silent writer is fenced, shared access only for its leases, or 1 s for a slow write | Only a dirty page can lose data to a late write. |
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

## What an independent test found

The figures are from one machine at a load average of about 100. `tests/mount_model/recall_test.cc` has a case for each row but the first.

| Find | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A store under a lost lock replaced the next holder's data | The unlock ended the user's `EIO`, and the write-back came later | `LostLockStores` fails the user's present stores at the unlock or close | Lost in 18 of 18 cases | 0 of 4 |
| `SIGBUS` and a false end of file after an open beside a local append | An unchecked size counted as too large only, and an append forbids lowering | It is raised first | 22 of 125 rounds | 0 of 133, and 0 of 117 with `sendfile` |
| One page read made all writers wait for a writer without storage servers, or with a limit | The recall waited for its writes without a bound, at the head of the queue | After 1 s a shared request is granted, and an exclusive one lets others pass | 24.6 s and 11.1 s | 1.5 s and 1.0 s |
| One store to each page of 31 MiB beside a writer | A turn served only the reads that preceded its grant | It lasts up to 50 ms | Over 15 s (0.3.0: 0.87 s) | 0.82 s, and 1.5 s beside an appender |
| That writer's rate | It got one write in each turn | It keeps its right as long as it has waited, unless it is idle for 20 ms | 5 a second (0.3.0: 31) | 136, with a longest wait of 0.47 s |

- A shared page can now be older than a write that has been in flight for 1 s, as in 0.3.0. The notice before that write's acknowledgement drops it, and so do those that the leader sends every 0.5 s meanwhile.
- A review of the unchecked size found two more false ends of file ([WRONG141](bugs/wrong141-unchecked-size-at-open.md)).
- An exclusive request doubles its timeout each time, because two slow writers would otherwise alternate forever.
- The longer turn alone (100 ms) made the mapper lose its leases, and the writer wait 2.5 s: an invalidation writes back one page at a time. A drop that meets a dirty page now runs 32 invalidations,
  which gave 0.8 to 1.3 s. The turn was then halved for a margin.
- The release of a closed lock cannot wait for the write-backs, because they wait for it. So the stores are marked as failed at once, and only the reply waits.
- The longer turns cost latency. With 12 processes that store, write and read one file on three mounts, the longest calls rose from 0.1 to 0.25 s to 0.25 to 0.8 s (runs at different times).
- Two writers beside a `sendfile` that is limited to 1 MiB/s went from 7 to 282 writes a second, of 710 alone. A recall still waits up to 1 s for the limited reads.

## What stays, and why

- **The unbounded size.** After an expiry it is the only thing that makes `sendfile` and io_uring ask a paused mount; with the old size they end early. Beside hundreds
  of writing nodes, a real size costs each extending write a notice for each node. So WRONG20 and WRONG42 stay.
- **Aliases were not built.** An alias with a real size has the second cost too, unless it cannot read. One with the unbounded size needs all of today's transitions. They would
  keep that size from other descriptors on a writing node, and give kernels before 6.2 parallel writes. `KernelSize` and `KernelPages` each describe one kernel inode, and aliases may now follow them.
- **The repair of reads into mappings** (LOSS8), **the reading of `RWF_APPEND`** and their code in `process_inspector.cc`. Without them, calls that are right today would be silently wrong.
- **Cached descriptors** were not built, because readable descriptors stay direct.

## Costs

- Another mount's page read now drops dirty pages, as its write did before. That widens LOSS8 for a direct read from another file system.
- A page read through a writable descriptor waited up to 20 s for a dead writer, until the storage servers fenced it ([HANG130](bugs/hang130-dead-writer-delays-exclusive-pages.md)).
- Nodes that map one file at the same time take turns, where they merged bytes.

## Measurements

All on one machine at a load average of 75 to 105, so they are only indications.

| Measurement | Before | After |
| --- | --- | --- |
| 64 writers of interleaved 64 KiB on one mount, 4 modelled disks, 5 s, alternating (MiB/s) | 190, 182, 167, 180, 190, 189 | 188, 187, 139, 188, 188, 196 |
| 18 processes on each of two files and three mounts write 100 bytes and load them through mappings (slots in 12 s) | 5,340 and 9,605 | 2,493 and 2,941 |
| Lines of `src/fuse`, by these changes | | 550 more |

The simulator's election case passed 200 seeds. Its pause case fails a read at seed 16 (WRONG63).

## The main job after all changes to the mount and the scheduler

`main-job.toml` for 20 s on a quiet 32-core machine, alternately, 0e91892 against 2f68a6f. Every run verified its data.

| Checkpoint, MiB/s | Before | After | Medians |
| --- | --- | --- | --- |
| Through the library | 2,968, 2,960, 2,963 | 2,978, 2,929, 2,901 | -1.1% |
| Through four mounts | 1,362, 1,433, 1,434 | 1,243, 1,332, 1,293 | -9.8%, against a target of 5% |

Four mounts are far below the disks' limit in both versions. The slowest request of a stream through them also rose, from 2.1 to 3.9 s to 5.4 to 7.5 s.

# Repairing, moving and collecting chunks

**Problem.** A lost disk of 14 TB holds 200,000 chunks of as many bases. They must be rebuilt in two hours, without a scan of the namespace, while new
bases commit and further disks fail. Nothing may be deleted that a reader can still need.

## Who knows what a disk lacks

| Option | Verdict |
| --- | --- |
| The leader indexes the bases of each code set | Not built: 46 million rows on 1,536 disks, and a write for each set at each commit |
| One coordinator for each set lists all members and pushes chunks | Not built: it needs an election, and remote uploads that outlive it. It would save half of the reads when two members are lost |
| **Each disk pulls its own members** | The map only says which disk is incomplete. No upload crosses the network, so none is abandoned |

Every base has a chunk on the first member and on each parity member of its sets. A disk lists the set's members, and the leader says which of their bases are
committed. Unless one such member was complete and listed, the repair cannot finish while a disk is offline: a small base may be wholly on the missing disks.

Wrong guess: that listing that one member is enough, at a tenth of the cost. After an accepted loss it lacks the lost chunks too, so the other members forgot them, and did not rebuild them when a disk returned.

## The rules, and what each prevents

| Rule | Without it |
| --- | --- |
| A set has a `membership_version`, and a base commits only if it was planned with that one | A base that commits after the listing lacks a chunk on the new disk |
| The end of a repair does not change that version | It would abort every attempt that uses the set |
| A report of completion names the disk and that version | The work of an intermediate disk, or a listing from before a rollback, completes the member |
| The map records the disk's log sequence with the completion | An image from before the repair passes as complete |
| A member keeps all its previous disks, and they are listed before the present one | The chunks that were written to an intermediate disk must be decoded, or are missed while they move |
| Each disk audits its members at its start, and daily | A rollback by less than one heartbeat shows in no log sequence |
| An audit that could not list every disk is repeated until one can | Such a rollback of the one listed member hides a small base, and the new disk lacks its chunk for a day (seed 1078) |
| A chunk is lost only if two passes agree | A file that is deleted during the repair is reported as lost |
| A chunk of a former member goes only when the new disk lists the same digest | A stale or restored map deletes the only copy |
| Otherwise the disk offers it, and the leader adds it as a previous disk | After a restore, or an accepted loss, the data is on a disk that nobody asks |
| An id that the log has not issued, and any id during a restore's audit, is not deleted | The audit finds nothing to adopt |

A silent disk keeps its members for 60 s, or 15 s if their set cannot lose another. A failed disk, or one with a successor in its slot, loses them at once. Starting early costs
little, because a disk that returns takes its members back and fetches only what was written meanwhile. A blank successor does not inherit the members: one disk needs 18 hours to
write 14 TB. The members go to the disks with the fewest repairs, and the rebalancer fills the new disk afterwards, with two moves at a time for each disk. `fairfs rebalance` returned before those moves (OTHER370), and now waits for them.

**Priority.** A disk rebuilds the sets that lack the most members first. That does not order two disks that share a source, and the sources serve reads by address, so an older
ordering key would not either. A repair therefore works only a tenth of the time while one of its disks serves a set that lacks more. That pause ends with its cause, since one timeout would otherwise stop a repair for six minutes. A full stop would let one stuck repair block the others.

## Tables

Disks register one by one, and moving members at each registration would abort the first migrations. A table that no attempt has used is therefore built again in place, 1 s after
its pool last changed, and it keeps no disk from being removed. Each code of a pool has its own table, so a default code can widen as the pool grows, and old bases keep theirs.
Table versions are map versions, so a client fetches only the changed sets.

Three copies start at four failure domains, not three: without a spare one, a failure stops all migration, and no server can be drained.

## Scrub

The old scrub slept for a read's share of the week *after* each read, so it never met its period on a busy disk. Both scrubs now keep a schedule, and catch up. The chunk scrub starts
where the wall clock says it should be, so restarts leave no chunk out. A rebuilt chunk takes each block from wherever it is intact, and [records those that are lost](bugs/loss330-chunks-beyond-repair.md).

## A compiler bug

g++ 12.2 at `-O2` miscompiled `ChunkPeers::GetLiveness`, a coroutine that fills a vector in a loop and then moves it. The first two pointers of the vector came from a vector register that
nothing loaded after a resumption. `-fno-tree-slp-vectorize` removes the fault.

## Measurements

`chunk_repair_model` runs the production servers and leader on 64 x 24 modelled disks (210 MiB/s, 12.2 ms for a seek) in virtual time. One disk fails, and the time until its last member is
complete is scaled to 14 TB. The network has no limit. Another job streams from each of the 255 disks involved; 9 MiB/s is a disk's part of migrating 40 TB an hour. Single runs:

| Chunks of 64 MiB in each member | Other job, MiB/s: asked, got | Rebuilt in | 14 TB | Small reads, p99: before, during |
| --- | --- | --- | --- | --- |
| 1 | 9, 8.7 | 1.74 s | 3.2 h | 15 ms, 25 ms |
| 2 | 9, 8.8 | 4.71 s | 4.3 h | 15 ms, 24 ms |
| 3 | 9, 9.0 | 7.13 s | 4.3 h | 15 ms, 25 ms |
| 2 | 60, 59.9 | 6.51 s | 5.9 h | 24 ms, 25 ms |

That was with two chunks in flight and no hints. Two were slower than one, which suggests that their pieces of 1 MiB alternate at the sources, with a seek for each. With 2 chunks and 9 MiB/s:

| Change, each on top of the previous | Rebuilt in | 14 TB |
| --- | --- | --- |
| Each run of 16 MiB is announced to its sources, one run ahead | 3.91 s | 3.5 h |
| One chunk at a time | 3.31 s | 3.0 h |

The slowest of the 32 members got 39 MiB/s and needs 58. Two more changes meet the target:

- **A rebuild leaves out the source that serves the most repairs**, as a source or as a target. The 32 sets have 288 sources on about 260 disks, so a few disks would serve three streams.
- **The next chunk's reads begin when only writes remain.** Its description and first run then overlap the last write and the seal, and the two chunks never read at once.

| `--load 9 --lost-disk` | Chunks in each member | Rebuilt in | 14 TB | Other job, MiB/s | Small reads, p99: before, during |
| --- | --- | --- | --- | --- | --- |
| 0 | 2 | 1.94 s | 1.76 h | 9.5 | 16 ms, 21 ms |
| 100 | 2 | 2.18 s | 1.97 h | 8.8 | 15 ms, 22 ms |
| 777 | 2 | 2.12 s | 1.92 h | 9.1 | 15 ms, 22 ms |
| 100 | 5 | 4.52 s | 1.64 h | 8.8 | 16 ms, 24 ms |

The two changes were not measured apart. Each time includes about 0.3 s for the report of completion, which a full disk pays only once. The other job reads, where a migration would write. A run takes 21 GB of memory.
Not tried: choosing targets that are not sources, and more sets for each disk.

`df` on eleven empty disks of 4 TB shows 75.4% of their raw size with 8+2.

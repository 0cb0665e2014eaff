# Evictions, and surviving the loss of a former group

**Problem.** A read takes each byte from the group if it has it, and otherwise from the base. So migrated data still depended on two flash drives: if both are
lost, nobody can tell whether they had a later write. Reading the base anyway returns old bytes, and waiting loses data that has two parity chunks.

## Options for the logged fact

| Option | Why not |
| --- | --- |
| The inode counts writable opens, and a base notes the count | One `open` for writing, or one rank that has died, leaves a whole file unprotected |
| Seal the objects, as a move does | A second round for each object, and a restore takes every such generation for a lost move |
| Remove the groups from the layout | Readers would need the leader or a lease to learn of a later write, so migrated data would stall while the metadata is down |
| **The eviction is the fence** | Chosen. It needs no further message or record on the disks |

An evicted object refuses *every* write that names an older base, and a client that has the base writes in its range only after the leader has *reopened* it.
The eviction's reply says where data remains. The leader logs the lowest such offset as `retired_end`. Below it, and until a reopening, the base is all there is.
The groups stay in the layout and still answer reads, so a reader needs the leader only when its group is silent.

The cost is that the first write to a migrated range needs the leader, as the first write to a new segment does.
The first reopening begins at the write, so appends leave the earlier data retired. The second covers the base, so a random writer logs at most two.

`disk accept-loss` without an intact copy of every epoch sets `GroupInfo::lost_version`. The group then refuses older layouts, and a gap gives `EIO` unless it was retired at that version.
Such a base migrates again once those gaps are overwritten. The worker checks that, since only it knows what the objects store, and a later loss makes the group refuse its reads.
Until then `find --damaged` lists the file. Bytes outside all bases are never retired ([HANG290](bugs/hang290-end-of-migrated-file-with-writer.md)).

## The rules, and the first seed that breaks without each

`tests/migration_model/retirement_test.cc` runs 20,000 seeds in 2 s. The model found the bold rule; the design had the others.

| Rule | Without it | Seed |
| --- | --- | --- |
| Every write names its base | A stale writer fills a retired range | 22 |
| A writer reopens the base | The same | 1 |
| An eviction reports the remaining data | A write after the snapshot is taken for absent | 1 |
| A reopening excludes unavailable groups | A write to another group makes the lost one's units unreadable | 32 |
| A loss fences older layouts | The empty group has no eviction record, so a stale reader sees a hole | 3 |
| A possibly lost write is an error | The base's old bytes return | 2 |
| The worker inherits no unit that may have lost a write | It copies the old bytes into a new base | 4 |
| A loss fences the worker's reads | The same, after a loss between its listing and the logged attempt | 1,088 |
| A loss aborts attempts | The same | 215 |
| **A commit needs its groups** | It replaces a retired base by one that can never be retired | 377 |
| A loss prevents the retirement | The empty object reports no remaining data | 46 |

The model's leader knows of a failure at once. The real one needs about a second, in which a reopening can still expose the lost group's units. They then give `EIO` (LOSS721).
A commit [no longer can](bugs/loss604-loss605-j5-accepted-loss-misjudges-copies.md).

## Evictions in the replica groups

- An eviction follows the commit of its base, so it is valid on whichever disk has it, and catch-up copies it before it compares extents.
- It holds a sequence of the write pipeline. Otherwise a new member can list an extent, find it gone, and become synced before the record arrives.
- The primary stores it first. A backfill can then tell a live record from one that only its own disk has, and drops the object in the second case.
- A snapshot waits for the writes in its range. An uncommitted write hides the extent that it replaces, and may lie past the end of the file.
- A seal reports evicted ranges as held. If their units could move, a retry could reach a group that does not know it, and a secondary that lacks the record could serve an old extent.
  So overwrites of migrated data stay in their group, and use its reserve when it is full.
- The restore of a lost index page fills gaps with holes. Those count as unwritten, or they would hide the base.
- If only an eviction fails a `version_limit`, the answer is `kStaleGeneration`. The client then takes a new limit and checks its lock, with no code of its own for that.
- Spare-time cleaning skips zones with evictions, because the rest of their data usually follows.

## Not built

**Writes to the units of a waiting group wait** for its disks or for `disk accept-loss`, as any write to it does. Moving them to other groups needs a fence for the case that the disks return.

Eviction records now [expire](expiry.md).

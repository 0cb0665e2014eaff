# The expiry of eviction records

**Problem.** A migrated segment left an empty object with an eviction record in each of its groups, until the file was removed (OTHER240). With 64 groups for each GiB,
20 PB leave 20 million objects on each of 128 flash drives, all in memory. Memory must grow with the chunks that exist.

## What a record does, and what replaces it

| The record | Afterwards | Test in `expiry_test.cc` |
| --- | --- | --- |
| Refuses a layout without the base | The group's floor, `expiry_version`, refuses older layouts | `OldLayout...` |
| Acknowledges a retry without storing it | A known write from before `expiry_epoch` whose range has a gap has migrated | `RetryOf...` |
| Fails a `version_limit` | The floor refuses its layout, and the client takes a new limit. A limit from before `expiry_epoch` is refused too, although no present client sends one with a later layout | `DelayedWrite...` |
| Keeps an old image's extents out of a merge | Each member has logged `expiry_epoch` as complete, so a merge ignores earlier extents, and backfills the old image | `OldImage...` |
| Is repeated by a late eviction | That request has an earlier epoch | |
| Keeps the data end | The object with the base's highest data end keeps its record | `OpenFile...` |
| Shows a restore that the base was committed, and the file not deleted | The same object | `Backups...` |
| Keeps its stripe units from moving | The leader keeps the ranges of bases, and a write says that it is in one | |

The leader logs a row for each base whose evictions have ended. Every 30 minutes it expires the rows below their groups' floors, and raises the floors for the others.

## Options

| Option | Verdict |
| --- | --- |
| Expire every object, as [the model](migration-protocol.md) does | Rejected. A restore could not tell an expired object from a deleted one, or an aborted base from a committed one. Every file would wait for the listing of all chunks, and the inode would have to cover the size first |
| **Keep one object for each base** | Chosen. That is a tenth of the chunks or less, and 310,000 objects for each drive above. If a move has added its group, an original group keeps one too, since a backup may lack the move |
| One summary for each file and group | Rejected. It gains nothing for files of one or two segments |
| A floor without a new epoch | Rejected. An old image of the same epoch counts as complete, so a merge would take its extents. The epoch also fences late requests, and gives versions a floor |
| New objects inherit the floor | Not needed. The floor applies to all objects, but only to ranges that they do not store |
| Drop an object if it is empty | Rejected. That does not commute with a write, so the members could differ. Removing the records of one base does |
| The disks find their empty objects and ask | Rejected. They would ask again and again about those that stay |

## Costs

- A raise starts an epoch, so the group's writes in progress are repeated. A group without new bases has none.
- Each client then fetches a layout once more before it reads a gap or writes to one, in any file of that group. If the leader is down just then, that request waits. Overwrites and reads of stored data do not.
- A restore takes a missing object for expired if its segment has a record and its bases reach as far. Only the tombstone, which lasts an hour, then reveals a deletion that has reached some groups but not the one that keeps the record.
- If that group is lost, a restore finds the base only with the backup's digests ([J8](bugs/J8-restore-needs-group-with-record.md)).

## A refusal that was not final

The floor refuses an old layout only where the range has a gap. The client took that for final, and repeated the write under a new id, which filled the gap. A delayed first attempt
then passed, and replaced a later acknowledged write, even in a file that had never migrated. A test on real processes found this with an interval of 2 s; the random runs had not,
probably because it needs an older write in progress that keeps the id from being forgotten.

Refusing every old layout would make overwrites depend on the leader. So the primary remembers the highest refused id of each client and file (`RefusedWrites`), for longer than an attempt can be delayed.

## Not done

- An object that was truncated or sealed stays (OTHER360). Its generation shows a restore what it has lost, and its holes hide old data ends.
- The bases that a restore adopts get no row, so their objects stay.

Without the floor for reads or for writes, the rule for retries, the new epoch or the restore's rule, a test fails.

The random runs use intervals of 1 to 5 s in 70% of their seeds. Their first failures were all in the simulator's own checks, which assumed that a healthy group keeps its epoch.

# The migration protocol, modelled before it is built

**Problem.** Migration deletes the two copies of acknowledged data once an erasure-coded base holds it. The design had been
reviewed, but never run, and the review of its predecessor had found twelve ways to lose data. Its parts will be written
side by side, so they need one precise description.

**Choice.** `tests/migration_model` is that description: a leader, two groups, a 2+1 code set and their clients, as coroutines
with seeded delays, on the production records of `protocol/migration.h`. After every step it compares the whole file and its size with
a reference that has no migration. It also checks each read under a stale layout, each conditional write, and that nothing is left over.
The faults are long delays, repeated requests, dead workers, wiped chunk disks, merges with an old copy, truncations and restores of old backups.

A test omits each rule in turn, and must see an invariant break. That shows both that the rule is needed and that the checks can fail.

Building the protocol directly in the full simulator was the alternative. That needs the chunk service, pools and the read path first,
and its seeds take far longer than these 5 ms, while three of the flaws below show in under 1 seed in 2,000. The production code must still run there.

## The protocol

1. A worker fetches the layout, takes each object's snapshot (V, data end), and **then** lists the data of the objects and the old bases.
2. The leader logs the attempt, if the generation and the overlapping bases are those that the worker listed from. It aborts overlapping attempts.
3. The worker reads through the client core, and writes and flushes all k + m chunks. A refused read ends the attempt.
4. The leader commits the base, if the attempt is not aborted and no chunk disk has a new incarnation. It logs the deletion of the replaced bases.
5. The leader sends each object its eviction record, with its log position, until all have it.
6. Later, an object that has only eviction records may be forgotten, under a floor that the leader issues.

## The rules, and the first seed that breaks without each

The bold ones were not in the design, or were wrong there.

| Rule | Without it | Seed |
| --- | --- | --- |
| V is below every pending write | The write commits, and is ignored as evicted | 3 |
| **An attempt names the bases that it listed from** | A lists a hole; a write fills it; B migrates and evicts it; A replaces B's base with one that has the hole | 17,666 |
| **A new attempt aborts overlapping ones** | The same, with B committing after A was logged. Ordering by id does not help, since ids do not order the listings | 737 |
| The commit checks the disks' incarnations | A base lacks a chunk, and no repair knows | 4 |
| Only a logged decision permits deleting chunks | The same | 1 |
| A read names its base | A stale reader sees a hole | 1 |
| A missing chunk makes the reader fetch the layout | The same | 1 |
| A write that requires a hole names its base, and takes a new id after a refusal | An append overwrites a migrated record | 91 |
| **`version_limit` counts an eviction's V and the floor** | A client that has lost its lock overwrites migrated data. Naming the base cannot help, because a base has no versions | 3 |
| The request table precedes every refusal | A retry is refused after it took effect | 1 |
| A retry is not stored again | After an expiry, its old version hides the base | 13 |
| An eviction keeps the data end | The file shrinks | 1 |
| A merge applies the eviction records of both sides | An old extent hides the base | 1 |
| An expiry raises the group's floor | A stale reader sees a hole | 13 |
| **A new object inherits the floor** | The design checked only absent objects, but one write creates the object again | 80 |
| **The floor also fences the leader's requests** | A repeated eviction brings back an old data end; a repeated truncation would remove new data | 122 |
| **An expiry needs an inode size that covers the data end** | The file shrinks | 54 |
| **An expiry waits until no past member can be merged** | An old extent hides the base | 4 |
| **An object with a truncation's hole does not expire** | A restore brings truncated data back, because chunks do not know the base's lowered end | 1 |
| A restore adopts the bases that its backup lacks | Migrated data is gone | 1 |
| **It adopts from the newest down, and skips overlaps** | An aborted attempt displaces a live base, and is then displaced by a narrower one | 10,370 |
| **It adopts no base below an eviction record** | Reads are refused for ever | 2,975 |

A restore adopts a base that has k chunks, not only a complete one, and repairs it. A base without data is never committed, since it would have no chunk by which a restore could find it.

## For the implementation

- A failed `version_limit` may now be due to a migration alone. The client must then query a new limit, confirm its lock or lease, and repeat the write under a new id. Otherwise migration gives `EIO`.
- Take no snapshot before the group has two full copies: a merge can still add an earlier write.
- Every object request needs the log position of its layout.

## Not modelled

Moves, more than one segment, the deletion of a file, reads that skip the groups under a lease, checksums, the loss of more than m chunks, and fairness.
The loss of both disks of a former group has [a model of its own](retirement.md). That file also says which of these rules the storage servers make stricter. [Step 6](expiry.md) is built with other rules.

## Result

With all rules, seeds 1 to 150,000 break no invariant: 39773389 reads, 1369677 commits, 127553 expiries, 200328 adoptions (`FAIRFS_MODEL_SEED_COUNT=150000 build/bin/migration_model_test`).

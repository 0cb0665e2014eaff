# The formats of erasure-coded data

Two copies in arrival order use 47% of the space, and give a segmented restart half of the disks' rate. The plan is to acknowledge writes from
replica groups and then migrate each range of a file to an immutable *base* of Reed-Solomon chunks. These formats come first, because pools,
migration, repair and the read path are built on them.
[Code sets](code-sets.md) and the [chunk store](chunk-store.md) have their own files.

## How many consecutive bytes go to one disk

`restart_model` reads 40 TB through the real code sets and base arithmetic. It models only the disks: 210 MiB/s, 12.2 ms for each cell, arrival order,
no network. Figures are percent of the streaming rate, with 32, 64 and 128 MiB requested ahead for each disk. On 1,536 disks, five minutes need 39%.

| Cell, MiB | Chunk, MiB | 1,536 disks, 2,000 ranks: segmented | Interleaved | 5,760 disks: segmented | Interleaved | 12 disks, 50 ranks: segmented | Interleaved |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 128 | 27 27 27 | 14 18 22 | 27 27 27 | 10 16 22 | 26 26 26 | 20 22 25 |
| 4 | 128 | 58 58 58 | 30 40 49 | 58 59 59 | 21 35 48 | 57 57 57 | 44 48 54 |
| 8 | 128 | 70 71 72 | 38 50 60 | 66 72 73 | 26 44 59 | 71 71 71 | 55 60 67 |
| 16 | 128 | 69 76 81 | 43 57 69 | 58 71 80 | 30 50 68 | 80 80 81 | 62 68 77 |
| 32 | 128 | 64 78 84 | 46 61 74 | 51 64 76 | 32 53 73 | 85 85 85 | 67 73 82 |
| **16** | **64** | 73 **79** 81 | 53 **69** 81 | 58 69 74 | 53 69 79 | 81 81 84 | 68 78 84 |
| 16 | 32 | 67 74 80 | 69 82 82 | 60 72 81 | 69 81 84 | 79 79 84 | 79 84 84 |
| 16 | 16 | 49 51 53 | 80 82 82 | 60 72 81 | 79 85 85 | 82 82 82 | 83 83 83 |

The default is cells of 16 MiB in chunks of 64 MiB. With today's cache of 64 MiB a disk, 40 TB then take 150 s segmented and 171 s interleaved.
Both sizes are in each base, so the choice can change without a new format.

- The cell sets the segmented rate. Cells of 1 MiB, the first design, miss five minutes in every case. The model is unfair to them in the interleaved
  columns, where a disk could merge the neighbouring cells of a chunk; a segmented reader would need 1 GiB in flight for that.
- **Wrong guess: that the chunk length matters only for the index.** It sets the interleaved rate, because a base of longer chunks is on fewer disks.
  128 MiB misses the 70% target on 12 disks. 32 MiB would be better still, but 64 MiB already doubles the index, to about 300,000 chunks on 20 TB.
- **No cell size saves an interleaved restart without prefetch.** Its 125 MiB in flight give 0.4% with the default and 2.3% with 1 MiB cells.
  The read path must send hints that reach 64 MiB x disks ahead, which is more than one segment.
- With chunks of one cell, the 2,000 regions start on nearly the same sets of the ring (149 x 33 = 4,917), and the rate falls to 51%. For the default, about 40
  rank counts from 2,000 to 2,500 took at most 176 s.
- Not modelled: ranks in lockstep read 125 MiB from only 8 servers at a time, which carry 34 GB/s of the 133 needed. Blocking ranks should drift apart and
  form a pipeline, and client read-ahead widens the window, but this must be measured.

## Decisions

| Decision | Instead of | Why |
| --- | --- | --- |
| One `BaseId` is the attempt, the base number and part of each chunk id | A counter for each segment | A chunk must name its base before the commit, and an evicted object then names exactly the chunks that a restore must find |
| A base takes consecutive sets of a ring; `first_set` is its seed | A hash for each stripe | Hashed sets overlap, and the busiest disk sets the rate. A dense base of 64 GiB has 105 bytes |
| Exceptions are skipped sets | A chunk on another disk | Every chunk is where the table says, so repair changes one member and no base. Two of 64 servers down keep the record under 400 bytes |
| Data ranges are concatenated before they are cut into cells | Omitting cells of zeros | Chunks have no holes, so whatever is missing is an error, and a sparse file pays parity only for its data |
| A chunk is all data or all parity | Rotating parity within it | It reads sequentially, and has one decoding matrix. The table rotates parity instead |
| The cell shrinks to fill the last stripe, down to 1 MiB | A fixed cell | From 8 MiB on, 8+2 stores at most 1.28 times the data. Up to 1 MiB it is three copies |
| An eviction record covers a range | One (V, n) for each object | Bases of disjoint ranges commit in any order. With one n, a client that knows base 6 would pass the eviction for base 5, and read a hole or old data |
| Eviction records merge by the maximum for each byte | Replacing them | Catch-up and merges may apply them in any order, as with writes |
| `SegmentBases::floor` | Nothing | A truncation removes bases, but their objects keep the eviction records. A request outside every base would be refused for ever |
| The attempt has its data ranges and object versions from the start | Adding them at the commit | Chunks cannot be laid out without the holes, and another server can finish the eviction |

A truncation with a higher version than V cancels an eviction's `data_end`. A separate record for that would not commute with the eviction.

## What remained to be built

All but the expiry has since been built: see [pools](pools.md), [migration](migration.md), [retirement](retirement.md), [reads](base-reads.md), [repair](chunk-repair.md) and [restore](migration-restore.md).

[The protocol](migration-protocol.md) has the steps and the rules, and its model is their definition. This section says which of them the records already enforce, and which they leave to the caller.

**Migration** is [built](migration.md).

**Replication.** The store applies `EvictExtentsRecord`, but no request carries it. Catch-up, merges and fsck must copy `Store::ListEvictions`, also after they drop an
object or discard a hole; the digest already differs until they do. Reads and conditional writes must name `GetKnownBase`, and be refused below `ReadPlan::required_base`.
`version_limit` must also count the versions of `ListEvictions`, which a `ReadPlan` lacks. The request table comes before every refusal. `ReadReply` needs a map of unwritten ranges.

**Expiry.** Nothing expires eviction records. That needs the protocol's *group* floor, a log position that every object request carries and that new objects inherit. No record
has it yet, and it is unrelated to `SegmentBases::floor`. The protocol's three conditions for an expiry apply.

**Read path.** `BaseMap::MapFileRange`, `FindChunkMember`, `ReadChunkRequest` rounded to 4 KiB, and `DecodePieces` from the same offsets of other members. The codec pads a short source with zeros,
so the reader must check each length against `GetChunkLength`. After `kNotFound` it must fetch the layout. Chunks have no
read-ahead or hints yet, and their reads are not relayed. If `has_exact_holes` is false, a conditional write cannot tell stored zeros from data.

**Repair and collection** are [built](chunk-repair.md).

**Restore.** Descriptions give the base, and the listings give the members of each set. Adopt bases with k chunks from the newest down, skip overlaps, and adopt none below an eviction record.
A description has the base's first `end`, so later truncations are known only from the objects.

# The chunk store

A disk must hold about 300,000 immutable [chunks](chunk-formats.md) beside replicated objects. A chunk must read sequentially, a deleted checkpoint must free whole zones, and
whatever is missing must be an error.

| Option | For | Against |
| --- | --- | --- |
| Write chunks through the log | No new code | Concurrent chunks and lifetimes interleave, which is the present problem |
| A table of its own, with checksums inside the data | A cold 4 KiB read takes one access, not two | A second cleaner, page cache and recovery, and a copy of every byte that is read |
| **An object of a reserved group, whose data is in zones outside the log** | Reuses the directory, checkpoints, page parity, the cleaner, pins and the engine's reads | A cold read loads a page of 67 KiB first |

Only the third was built. If the second access hurts small reads, larger checksum blocks or pages on flash are the next things to try.

- **An unsealed chunk exists only in memory.** One log entry makes it visible, so recovery has no partial state, and a crash ends the migration attempt anyway.
- **Pieces are not flushed.** On a 7,200 rpm disk a flush takes 8.3 ms and a piece 4.8 ms. The seal flushes once.
- **A chunk takes its whole extent at its first piece**, zone by zone, so concurrent chunks do not interleave. The engine then prefers the piece that continues the
  last one. Four writers with 16 pieces in flight get 87% of a modelled nearline disk with that rule, and 33% without (`DirectWriterTest`).
- **Streams.** The writer names a stream, because only it knows whether a file fills zones. One stream for each file would open a zone for each of 2,000 per-rank files.
  A disk has one open zone for each 32 zones, up to 64, and a further stream takes over the least recently used one.
- **The log gives zones back.** It lists 1.5 checkpoint intervals ahead, which is three quarters of a small disk, and chunks cannot use those zones. When none is free, it keeps a quarter of the available space.
- **A waiting chunk claims half of what the cleaner frees.** It needs a whole zone, so on a full disk it at first lost to every overwrite: 9,477 passed it, and it never got one.
  In the engine, blocked overwrites instead waited for the whole zone. Now each append raises the space that later ones must leave by its own size. On a modelled disk with
  32 MiB zones, the longest gap between overwrites is 0.34 s alone, was 1.09 s beside a chunk, and is 0.49 s; the chunk takes 13.9 s instead of 11.6 s. The claim alone
  left 1.14 s: a waiting chunk must also not make the cleaner urgent.
- **A seal may replace a chunk only with the same content**, judged by a digest that survives the loss of the index page. That is all that repair needs.

`chunk_benchmark` opens a 20 TB reference disk with tiny chunks, whose rows are like those of large ones. With 10,000 chunks that takes 0.5 s of disk time, 0.2 s of CPU time and 12 MiB;
with 100,000 it takes 0.5 s, 0.8 s and 31 MiB. That extrapolates to 75 MiB for a full disk, plus the page cache of 32 MiB.

Mid-sized files cost more. At 221 bytes for each further chunk, 14 TB of 64 MiB files under 8+2 would take about 0.45 GiB, if each has ten chunks and three for its first MiB.
Files of 8 MiB would take over 3 GiB. Both figures are calculated, and omit the eviction records that stay in the write pool.

The model test missed a planted omission of the seal's flush for 11 of its 12 seeds, because few crashes fall inside a seal. A second test cuts the power at every step of one.

## Eviction

An eviction could have been a third kind of extent, which catch-up would copy without new code. But an extent has no room for the base, and its layout is fixed in three formats. The
records are therefore a fourth table. A large eviction stores its record first and drops 8,192 extents in each task, so no reader sees a hole.

A truncation resets a record's data end for good, but catch-up discards truncations that never committed. The digest therefore covers the object's data end. At first it
did not, so the two copies looked equal while one had a smaller size.

## Not done

- The engine charges chunk writes like reads; see [uploads](base-reads.md#uploads). Their fairness among jobs is not measured.
- A scrub has one read of 1 MiB in flight, so it may lose a rotation for each.
- An eviction does not tell the cleaner that the rest of the zone will soon go too, as a deletion does. That matters for the endurance of flash.

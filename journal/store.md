# The store

## Problem

A disk that seeks in 4.5 ms must take scattered 64 KiB writes at streaming speed, commit without a second
write, restart quickly at 20 TB, and keep its index under 4 GiB for 100 TB. A flat index with a checksum for
each 4 KiB takes 104 bytes for each 64 KiB piece, or 159 GB for 100 TB, so most of it has to stay on disk.

All figures are from `store_benchmark` on the reference disk model; `docs/disk-format.md` has the commands.

## Decisions

**Frames span zones.** With records of up to 1 MiB, ending each zone at a record boundary would waste up to an
eighth of an 8 MiB zone, and would rule out the small zones of simulated disks. Only checksum blocks must not
be split, so a write becomes two extents.

**The superblock lists the log's future zones.** A pointer at the end of each zone is one more thing whose
damage silently truncates the log, and scanning zone headers takes 74,000 seeks at 20 TB. The list is
extended at each checkpoint, so it normally costs no write.

**Two superblock copies, written one after the other.** Alternating between two slots saves a flush, but a bad
newest slot could then be either torn (the older one is usable) or damaged (its zones may have been reused).
Log writes are held back between the two copies, which keeps the update at two seeks.

**Each start writes a checkpoint with a new frame marker.** That invalidates whatever lies past a torn tail
without erasing it, and a crash during recovery uses up no space.

**A checkpoint is a snapshot.** The changed pages and rows are encoded in one task, and written in the
background. A fuzzy checkpoint would avoid that pause, but replay would no longer see the states that the first
application saw, on which relocation and tombstones rely. The pause has not been measured by itself.

**Rolling table checkpoints.** The directory of a full 20 TB disk is about 200 MiB. Writing all of it at under
1% of the disk's time would leave over 20 GiB of log to replay, so each checkpoint repeats only a fraction.

**A write to an uncached page loads the page.** The directory's digest needs the extents that a write replaces,
so changes cannot be applied blindly. The load starts at the append and overlaps the commit.

## Redundancy for index pages

One damaged block in a page of the only online copy cost the whole object.

| Option | Verdict |
| --- | --- |
| Rebuild the page from the log's frames | Not built: the cleaner's zones have no frames, and holes and discards live in zones that are reused |
| A checksum for each part, losing only that part | Not built: it still loses up to 2.5 MiB of data, and a lost part of a delta would expose older data |
| Write each page twice | Not built: the reserve is four times the index, so a disk of 4 KiB writes would lose 4% of its capacity |
| **XOR parity of 4.5 KiB or 1/16 of the page** | Chosen: a copy for small pages, 7% for large ones |

A directory row cannot grow, so the parity's ranges follow an empty range in the page's address. The directory of 17 TB grew from 503
to 568 MiB, and streaming fell from 118.49 to 118.45 MiB/s. Damage to a parity is not noticed until its page is damaged too.

## Checkpoint interval on a 1 GiB disk

| Interval | Streaming | Bytes written for each byte | Longest restart |
| --- | --- | --- | --- |
| 256 MiB (chosen) | 118.49 MiB/s | 1.0082 | 2.26 s |
| about 890 MiB | 119.06 MiB/s | 1.0071 | 7.24 s |

The difference puts checkpoints at about 0.7% of the disk's time. Most of it is the superblock's two seeks.

## What failed

**Rewriting whole pages.** The first version wrote every changed page whole. In the random test with a tiny
cache, the store reported a full disk with up to a sixth of its capacity free. A trace showed why: each cleaned zone
changed enough pages to force a checkpoint, which wrote more than the cleaner had freed. Two changes fixed it,
made together: a page is now a base and one cumulative delta, and the limit on changed pages is at least
256 KiB. The write amplification of random overwrites at 85% full:

| Case | Whole pages | Base and delta |
| --- | --- | --- |
| 64 KiB, 1 GiB disk | 3.60 | 3.10 |
| 4 KiB, 32 MiB disk (`store_test`) | 7.83 | 5.81 |
| Directory memory for 17 TB | 441 MiB | 503 MiB |

**Random overwrites of more than the cache covers** are still slow: 0.7 MiB/s against 15.6 for 64 KiB. The
4 KiB case on a 1 GiB disk, whose index is just over the limit on changed pages, did not finish in 100 s of real
time, nor did a 256 MiB disk with a 2 MiB cache in 55 s. Relocations do not change the digest, so they could be
applied without the page; that is the next thing to try.

**A poll that spun.** `CanAppend` first scheduled background work on every refusal, so a caller that polled it
after each task never let virtual time advance.

**An abort found by the fuzzer.** Damage with valid checksums drove a zone's live bytes below zero. An object
can now give back no more than it was charged.

## Do the tests find bugs?

Eight bugs were planted, one at a time, and `store_test` failed for each: a discard or a relocation missing
from the delta, pins ignored, relocation of overwritten bytes, a constant frame marker, no payload check at the
tail, release of the checkpoint's zones, and release of zones that became empty after the snapshot. The last two
were found only by the random test, and the constant marker only by a scripted one.

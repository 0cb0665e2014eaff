# Bounded repair, lost pieces and tiny extents

## Problem

An audit of 0.1.0 found three repairs that never ended or stalled a server.

- 500,000 writes of one byte made a `FetchReply` exceed 16 MiB, so the group stayed at one copy.
- `fsck` of a million 8-byte pieces planned the whole object in one task. Heartbeats were late and another job stalled for 14 s.
- One damaged block on the only copy failed every backfill pass of its group.

The simulator missed them because its files had few extents and it damaged only data that had a second copy. Reading the code for
the same kinds found more: listing an object was quadratic, a cleaner record could exceed the entry limit, the cleaner zeroed a
whole piece for one unreadable sector, two copies with different damaged blocks in one range could not repair each other, and a
scrub read a shared device block once for each tiny extent in it.

## Copying

Everything now works in pages of 4,096 extents and batches of 1,024 extents or 1 MiB. A fetch names the missing ranges, across
windows, and a disk keeps 16 MiB in flight instead of 2 MiB for each object. In virtual time, 128 MiB between two reference disks
(1.0 s of transfer) took 1.49 s before and 1.12 s after, from the first fetch to the last.

Paging added a loop to each step, which callbacks could not express readably, so `catch_up.cc` and `repair.cc` use coroutines.
The callback owns the suspended frame, so shutdown destroys it like any other callback, and callers see no difference. Two
precautions were needed: a queue of waiting callbacks must not be owned by what they own, and a `co_await` expression holds no
aggregate temporary, which GCC 12 is known to destroy twice.

## How to store a block that could not be read

| Option | Result |
| --- | --- |
| Zeros with a wrong checksum | Rejected on paper: recovery would take it for a torn tail and drop the rest of that commit |
| A new record kind | Rejected on paper: not atomic with the intact part of the stripe unit |
| A piece without checksums | Chosen: it was an invalid encoding, needs no payload, and keeps its version, so digests still agree |

Finishing the backfill created a new hazard: the group looks complete, so a returning disk with the only good block would delete
it. That disk now offers its copy first.

A lost index page becomes one lost piece. The first version gave it the version (epoch, 0), and I accepted that a returning disk
could not restore it. An audit showed that this destroyed an object whose other copy was merely offline. The version now contains the
object's last digest, which proves that a returning copy is the same. A copy that missed a write to the object is still not used.

## Tiny extents

Loading, truncating, freeing and cleaning a page now take 8,192 extents in each task. Two steps still run whole, because each is a
snapshot (CPU time at `-O1`): encoding a page for a checkpoint, 77 ms for a million extents, and planning a client's read, 140 ms for
the worst MiB with gaps (524,288 extents).

The read is now planned in pages too. Equal digests before and after prove that the pages are one snapshot. Only if the object is
written meanwhile does a second attempt take the whole plan in one task.

Bounds alone leave such a file slow, since each commit pads to 4 KiB. So the primary also merges adjacent runs. Merging on each
member separately would need a version for each byte, which is the cost to remove; blocking writes during the read would make each
tiny write wait for a seek. Reserving the version before the read avoids both. Gaps are not filled with zeros, because an append
that arrives out of order would then find its range taken.

A million 8-byte writes on real processes, single runs on a heavily loaded machine, so only the orders of magnitude count:

| | Adjacent, so merged | 8-byte gaps, so not merged |
| --- | --- | --- |
| `fsck` | 0.3 s | 4.4 to 6.2 s |
| Slowest request of another writer during `fsck` | 0.06 s | 0.09 s |
| Reading the file | 0.2 s | 1.4 to 3.0 s |
| False failovers | 0 | 0 |

With gaps, the first version let sixteen reads plan at once, and another job waited 1.5 s. With one large plan for each job it
waited 0.3 s. The server's peak memory was 256 MiB after `fsck` and 498 MiB after the read.

## Full disks

A repair used to rewrite its whole 1 MiB window and to compete with the space that clients had reserved. It now rewrites only the damaged
blocks and takes no reservation. I could not reproduce the report that `fsck` needed five passes, so this cause comes from reading.

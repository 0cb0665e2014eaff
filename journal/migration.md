# The migration worker, and when data migrates

**Problem.** Flash holds a few checkpoints, and two copies on hard disks give a sustained checkpoint at most 1,200 MiB/s on 12 disks, where 8+2 allows 1,920.
[The protocol](migration-protocol.md) was modelled, but nothing ran it.

## The leader

| Decision | Instead of | Why |
| --- | --- | --- |
| Bases are in the segment's record | A table of their own | One read serves a layout, and a truncation or deletion already visits those records. Segment 0 gets a record with its first base |
| Attempts are keyed by file, segment and id, with an index by id | The id alone | A new attempt must find those that it overlaps, and a disk knows only the id |
| A *claim* in the leader's memory gives a segment to one worker | An owner by hash | An owner whose object is empty never sees the segment. Safety does not use claims, and half of the random runs disable them |
| The leader sends evictions and deletions, from a queue for each group and disk | The worker | They must outlive it, and one offline disk must not delay the others |
| Each term raises the base id to a multiple of the wall time | Raising it at a restore | A leader cannot know that its log was rolled back |
| The job that last opened the file for writing is charged | The job of each extent | Extents do not name it |
| A segment's floor stays 0 until its file has had a base or a restore | Always setting it | Reads of other files then need no list of unwritten ranges |

Three rules were not in the model. An attempt names the generation of its *layout*, because the worker attributes each object's data by that layout, and a later move can return a unit
to a group. The commit adds the groups that a move has brought in, so that they too refuse layouts without the base. A base with stored zeros is refused while the
file has a writer or lost ranges, because the zeros would stand for an append in flight or for lost data.

**Rejected: a stamp "the file has had no writer since all of this segment was encoded"**, to read past a lost group. Segments that migrate while their file is open would have needed
a second pass and a table of such files. [Retirement](retirement.md) needs neither.

## The worker

It runs on the storage server's main thread, with three threads for copies, checksums and parity. A *batch* is 16 MiB of each chunk of a set. It is read in file order, encoded, and then
sent all at once, so each disk gets a long run. A worker holds at most 768 MiB, and one job 512 MiB of that. Batches are shorter if [jobs share it](bugs/share603-share605-migration-by-job.md).

It reads with the claim's layout and never fetches another, and opens no handle, which would keep a deleted file alive and update its access time.
Each reply's checksum is recomputed in the task that has verified it, and compared again after the chunk's checksums exist. Data from an old base is covered in the same way, and
[its decoding is verified](bugs/wrong720-bit-flip-in-decoding.md).

## Finding work

Each worker polls its own disks for growing objects, and pages through the others. It asks the leader about them in batches, and decides alone. The table in
[pools](../docs/pools.md#migration) has the thresholds. An object that is nearly as large as its share and has stopped changing triggers the snapshot of all objects,
so that 2,000 open segments cause no snapshots while they fill.

## Pacing

This was the first design. [Sustained writes](sustained-writes.md) has the present one.

A job near its share of a drive gets its *replies* late. Holding the requests would have aged them past their checks, and a deferral makes clients send the payload again.

Interleaved ranks drift apart by several segments, and a segment is complete only when the last has passed it. So writers that are two segments ahead wait first.

| `lab-sustained`, 10 to 15 s on a shared machine with a load of 40 to 250 | MiB/s |
| --- | --- |
| Automatic migration never starts, and the job spills | 639, 710 |
| With migration and pacing; nothing spills | 854 |
| The same, with seals that share a flush | 740 |
| The same, with the chunks of a batch sent 17 ms apart; not kept | 922 |

The target is 1,500. The runs differ in load more than in code. In the third the hard disks were 75% busy, and made a seek for about every 1.4 MiB.
The guess that pieces arrive too slowly for a run is unconfirmed: the fourth made as many seeks for each MiB. The small writer of the third had a p99 of 149 ms (target 3), of which the disks
explain 2, and the storage servers used 8 CPU seconds for each GiB.

**Wrong guess: that the simulator covers the scan.** It compared two readings of the clock, which are equal only in virtual time, so real servers forgot every candidate.

## The random runs

`fairfs_simulate --migration` adds a code, workers, constant commands and two appenders to the usual clients and faults. At the end every file must migrate, the disks must hold exactly
the chunks of disjoint bases, and deleting the files must leave none. Its first 1,150 seeds had six failures, all in the limits of its faults:

- Four destroyed a disk while another member had once lost records. The repair then waits for `accept-loss`, which the simulated administrator now runs.
- One drained a second disk before the chunks had left the first.
- One lost data with 2+1: a disk returned with an old image while the leader restarted, and a second disk lost data 4 s later. The first had not yet audited its members, which takes
  about 21 s, and `status` does not show that. The runs now wait for it.

Those faults began only at messages of the replicated path. Now 60% are aimed at one of the 16 steps of a migration, from the claim to the expiry. A seed takes about 1 CPU second.
Of 4,200 such seeds, 500 of them with `--flash --move-pressure`, two failed:

- The leader took the last report of a failed disk for a full one, and answered a refused write with `ENOSPC`. That is fixed.
- A read without a hole waited 9 s for a dead writer, as it does when [a zero counts as a hole](base-reads.md#merging-and-decoding) (OTHER361). The remedy is a reply that lists the holes of truncations.

After an accepted loss of a group, the runs tolerate `EIO` for its reopened bases, and nothing else.
